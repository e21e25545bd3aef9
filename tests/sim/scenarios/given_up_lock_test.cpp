#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

using GivenUpLock = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, GivenUpLock, some_seeds());

TEST_P(GivenUpLock, ACancelThatCrossesAnExpiryLeavesTheWarningForTheNextHolder) {
  const Key chart = Key::of("P", 1);
  begin();
  Caller& holder = open(0);
  Caller& waiter = open(1);
  Caller& next = open(0);
  ASSERT_TRUE(call(holder, Lock{{chart}}).ok());
  const Pending wait = start(waiter, Lock{{chart}});
  holder.session().abandon();
  run(kSessionLease - 2s);
  isolate(agent(1));
  waiter.session().cancel_lock();
  run(4s);
  world().heal();
  ASSERT_TRUE(await(wait).ok());
  ASSERT_TRUE(call(waiter, Unlock{{chart}}).ok());

  EXPECT_TRUE(call(next, Lock{{chart}}).flag);
  ASSERT_TRUE(call(next, Unlock{{chart}}).ok());
  EXPECT_FALSE(call(waiter, Lock{{chart}}).flag);
}

}  // namespace
}  // namespace larch::sim

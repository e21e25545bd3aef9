#include "sim/scenarios/scenario.h"
#include "support/known_issue.h"

namespace larch::sim {
namespace {

class KnownStall : public Scenario {
 protected:
  void SetUp() override { begin(); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownStall, one_seed());

TEST_P(KnownStall, TheLockOfAHolderThatDiedWithItsAgentEndsSoonThoughEachTermIsShort) {
  const Key chart = Key::of("PAT", 7);
  Caller& asker = open(0);
  ASSERT_TRUE(call(open(1), lock_now(chart)).ok());
  agent(1).kill();
  bool is_free = false;
  for (int term = 0; term < 25 && !is_free; ++term) {
    is_free = call(asker, lock_now(chart)).ok();
    run(700ms);
    ServerProcess& old = leader();
    old.kill();
    run(500ms);
    old.start();
  }
  call(asker, UnlockAll{});
  run(15s);
  expect_broken(is_free);
}

}  // namespace
}  // namespace larch::sim

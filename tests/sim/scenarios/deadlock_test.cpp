#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

class Deadlock : public Scenario {};
INSTANTIATE_TEST_SUITE_P(Seeds, Deadlock, some_seeds());

// The ring is found in some rounds and not in others. Between them are those where it ends, by the first
// wait's timeout, while its ruling is on the way to the log.
TEST_P(Deadlock, OneThatHasEndedMeanwhileFailsNobody) {
  begin();
  Caller& hasty = open(0);
  Caller& patient = open(1);
  std::map<Status, int> outcomes;
  for (auto timeout = 5ms; timeout <= 80ms && !failed(); timeout += 1ms) {
    const Key one = Key::of("L", timeout / 1ms, 1);
    const Key other = Key::of("L", timeout / 1ms, 2);
    ASSERT_TRUE(call(hasty, lock_now(one)).ok() && call(patient, lock_now(other)).ok());
    const Pending first = start(hasty, Lock{{other}, LockMode::exclusive, timeout});
    run(2ms);
    const Pending second = start(patient, Lock{{one}});
    await(first);
    call(hasty, UnlockAll{});
    ++outcomes[await(second).status];
    call(patient, UnlockAll{});
    run(100ms);
  }
  EXPECT_GT(outcomes[Status::ok], 0);
  EXPECT_GT(outcomes[Status::deadlock], 0);
  EXPECT_GT(tally("rulings: deadlock"), outcomes[Status::deadlock]) << "no ruling came too late";
}

}  // namespace
}  // namespace larch::sim

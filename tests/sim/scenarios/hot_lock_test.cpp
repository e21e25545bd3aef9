#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

// One session holds a counter's lock and has read it, and another, on the other agent, waits its turn.
class HotLock : public Scenario {
 protected:
  void SetUp() override {
    begin();
    holder = &open(0);
    waiter = &open(1);
    ASSERT_TRUE(call(*holder, Lock{{counter}}).ok());
    ASSERT_TRUE(call(*holder, Get{counter}).ok());
    grant = start(*waiter, Lock{{counter}});
    run(100ms);
    take_turns(4, false);  // From which the leader learns what holders read.
  }

  Update set(const std::string& value) const { return Set{counter, value}; }
  uint64_t total(uint64_t agent::Counters::*count) {
    return agent(0).counters().*count + agent(1).counters().*count;
  }
  void take_turns(int count, bool pipelined) {
    for (int turn = 1; turn <= count; ++turn) {
      const Pending written = start(*holder, set(std::to_string(turn)));
      if (!pipelined) await(written);
      ASSERT_TRUE(call(*holder, Unlock{{counter}}).ok());
      ASSERT_TRUE(await(grant).ok());
      std::swap(holder, waiter);
      grant = start(*waiter, Lock{{counter}});
      run(100ms);
      EXPECT_EQ(call(*holder, Get{counter}).value, std::to_string(turn));
    }
  }
  void expect_turns_without_misses_or_recalls(bool pipelined) {
    const uint64_t forwarded = total(&agent::Counters::reads_forwarded);
    const uint64_t recalls = total(&agent::Counters::recalls);
    take_turns(10, pipelined);
    EXPECT_EQ(total(&agent::Counters::reads_forwarded), forwarded);
    EXPECT_EQ(total(&agent::Counters::recalls), recalls);
    EXPECT_TRUE(call(*holder, Unlock{{counter}}).ok());
    EXPECT_TRUE(await(grant).ok());
  }

  const Key counter = Key::of("N", 0);
  Caller* holder = nullptr;
  Caller* waiter = nullptr;
  Pending grant;
};
INSTANTIATE_TEST_SUITE_P(Seeds, HotLock, some_seeds());

TEST_P(HotLock, TheValueTravelsWithTheLockAndNoWriteRecallsIt) {
  expect_turns_without_misses_or_recalls(false);
}

TEST_P(HotLock, SoItDoesWhenTheWriteIsPipelinedWithTheUnlock) {
  expect_turns_without_misses_or_recalls(true);
}

TEST_P(HotLock, AWriteWithoutTheLockIsSeenByItsHolder) {
  ASSERT_TRUE(call(*holder, Unlock{{counter}}).ok());
  ASSERT_TRUE(await(grant).ok());
  ASSERT_TRUE(call(*holder, set("unlocked")).ok());
  EXPECT_EQ(call(*waiter, Get{counter}).value, "unlocked");
}

TEST_P(HotLock, TheWaiterOutlastsTheLeaderThatKeptItsRange) {
  ServerProcess& first = leader();
  first.kill();
  ASSERT_TRUE(call(*holder, set("1")).ok());
  ASSERT_TRUE(call(*holder, UnlockAll{}).ok());
  ASSERT_TRUE(await(grant).ok());
  EXPECT_EQ(call(*waiter, Get{counter}).value, "1");
  first.start();
}

}  // namespace
}  // namespace larch::sim

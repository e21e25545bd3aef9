#include "client/runs/run.h"

#include <gtest/gtest.h>

namespace larch {
namespace {

// Every read misses the caches, and takes 10 ms.
class RunLengths : public testing::Test, RunSource {
 protected:
  // Of the second try of a run whose first is refused. Each goes on until it is due, or for `longest`.
  Duration length_after_refusal(Duration longest) {
    Duration length{};
    run_.begin();
    for (const Status verdict : {Status::conflict, Status::ok}) {
      const Instant began = now_;
      run_.write(Set{Key::of("A"), "1"});
      while (now_ < std::min(run_.due(), began + longest)) run_.read(Get{Key::of("B")});
      length = now_ - began;
      run_.fall_due();
      EXPECT_EQ(run_.end().step, larch::Run::Next::Step::ask);
      run_.on_answer({verdict});
      if (run_.is_open()) run_.on_claimed({});
    }
    return length;
  }

  larch::Run& run() { return run_; }

 private:
  std::optional<Result> try_read(const Read& /*read*/) override { return std::nullopt; }
  Result read(const Read& /*read*/) override {
    now_ += 10ms;
    return {};
  }
  LogPoint restamp(const Provenance& /*provenance*/) override { return {}; }
  Instant now() override { return now_; }

  Instant now_{1h};
  larch::Run run_{*this};
};

TEST_F(RunLengths, AColdActionIsNotTakenForABatchJobUntilItsThirdRefusal) {
  // Its first 64 waits are free.
  for (int run = 0; run < 3; ++run) EXPECT_EQ(length_after_refusal(1s), 50ms + 64 * 10ms);
  EXPECT_EQ(length_after_refusal(1s), 10ms);
}

TEST_F(RunLengths, AJobThatKeepsLosingGetsShortTurnsThoughItsCallerEndsEachRun) {
  for (int run = 0; run < 3; ++run) EXPECT_EQ(length_after_refusal(40ms), 40ms);
  EXPECT_EQ(length_after_refusal(40ms), 10ms);
}

using RefusedRuns = RunLengths;

TEST_F(RefusedRuns, OneThatMustAwaitItsLockQueuesForNoTurnFirst) {
  const Lock lock{.names = {Key::of("LOG")}};
  run().begin();
  ASSERT_TRUE(run().lock(lock));
  run().write(Set{Key::of("LOG"), "1"});
  run().end();
  const larch::Run::Next next =
      run().on_answer({.status = Status::conflict, .number = kLockIsTaken, .key = lock.names.front()});
  EXPECT_EQ(next.step, larch::Run::Next::Step::try_again);
  ASSERT_TRUE(next.calls.empty());
  EXPECT_FALSE(run().lock(lock));
}

}  // namespace
}  // namespace larch

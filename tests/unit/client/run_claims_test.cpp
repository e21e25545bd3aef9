#include <gtest/gtest.h>

#include "client/runs/run.h"

namespace larch {
namespace {

// Each try queues a task, whose number it draws from a counter.
class RunsAtACounter : public testing::Test, RunSource {
 protected:
  using Step = larch::Run::Next::Step;

  RunsAtACounter() { run.begin(); }

  larch::Run::Next try_to_queue() {
    run.on_early_read();
    EXPECT_TRUE(run.lock({{counter}}));
    const int64_t number = std::stoll(run.read(Get{counter}).value.value()) + 1;
    run.write(Set{counter, std::to_string(number)});
    const Key task = Key::of("TASK", number);
    EXPECT_TRUE(run.lock({{task}}));
    run.write(Set{task, "new"});
    EXPECT_TRUE(run.unlock({{counter, task}}));
    return run.end();
  }
  larch::Run::Next refuse() {
    stored += 5;
    return run.on_answer({.status = Status::conflict, .key = counter});
  }
  static Claim claim_in(const larch::Run::Next& next) {
    EXPECT_EQ(next.step, Step::try_again);
    return std::get<Claim>(std::get<Read>(next.calls.at(0)));
  }

  const Key counter = Key::of("TASK", 0);
  int stored = 7;
  bool is_told_busy = false;
  larch::Run run{*this};

 private:
  std::optional<Result> try_read(const Read& question) override { return read(question); }
  Result read(const Read& /*question*/) override {
    return {.value = std::to_string(stored), .provenance = {.as_of = {{1}, {1}}}};
  }
  LogPoint restamp(const Provenance& /*provenance*/) override { return {}; }
  Instant now() override { return Instant{1h}; }
  bool is_busy(const Key& key) override { return is_told_busy && key == counter; }
};

TEST_F(RunsAtACounter, ClaimWithoutSendingACommitIfItIsBusy) {
  is_told_busy = true;
  EXPECT_EQ(claim_in(try_to_queue()).forecasts, (std::vector<Forecast>{{counter, {1}}}));
  run.on_claimed({});
  EXPECT_EQ(try_to_queue().step, Step::ask);
}

TEST_F(RunsAtACounter, ClaimAtOnceIfTheRefusalSaysThatItIs) {
  ASSERT_EQ(try_to_queue().step, Step::ask);
  is_told_busy = true;
  EXPECT_EQ(claim_in(refuse()).forecasts.size(), 1U);
}

TEST_F(RunsAtACounter, ElseTryOnceMoreUnclaimedAndForecastFromThatTryAlone) {
  ASSERT_EQ(try_to_queue().step, Step::ask);
  const larch::Run::Next again = refuse();
  EXPECT_EQ(again.step, Step::try_again);
  ASSERT_TRUE(again.calls.empty());
  ASSERT_EQ(try_to_queue().step, Step::ask);
  EXPECT_EQ(claim_in(refuse()).forecasts, (std::vector<Forecast>{{counter, {1}}}));
}

TEST_F(RunsAtACounter, ClaimNoLockOnANumberThatAnotherWillGet) {
  is_told_busy = true;
  const Claim claim = claim_in(try_to_queue());
  ASSERT_EQ(claim.locks.size(), 1U);
  EXPECT_EQ(claim.locks.front().name, counter);
}

}  // namespace
}  // namespace larch

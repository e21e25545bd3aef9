#include "base/threads/crowding.h"

#include <gtest/gtest.h>

namespace larch {
namespace {

// A thread that has an event every 200 µs, on a made-up clock.
class CrowdingTest : public testing::Test {
 protected:
  struct Shares {
    double resting = 0;
    double lost = 0;
  };

  // One yield in `slow_every` loses 3 ms.
  Shares run(Duration length, int slow_every) {
    Shares shares;
    const auto share = [&](Duration part) { return std::chrono::duration<double>(part) / length; };
    for (const Instant end = now_ + length; now_ < end; now_ += 200us) {
      if (crowding_.is_resting(now_)) {
        shares.resting += share(200us);
        continue;
      }
      const Duration yield = ++yields_ % slow_every == 0 ? 3ms : 1us;
      crowding_.note_yield(now_, now_ + yield);
      crowding_.note_wake_up_saved();
      now_ += yield;
      shares.lost += share(yield);
    }
    return shares;
  }

  Crowding crowding_;
  Instant now_{1h};
  int yields_ = 0;
};

TEST_F(CrowdingTest, AnOccasionalSlowYieldBringsNoRest) { EXPECT_EQ(run(10s, 500).resting, 0); }

TEST_F(CrowdingTest, ACoreThatIsAlwaysWantedCostsUnderAHundredthOfTheTime) {
  EXPECT_LT(run(10s, 1).lost, 0.01);
}

TEST_F(CrowdingTest, RestsStayShortWhileSpinningSavesMoreThanItLoses) {
  const Shares shares = run(10s, 60);
  EXPECT_LT(shares.resting, 0.6);
  EXPECT_LT(shares.lost, 0.11);
}

TEST_F(CrowdingTest, SpinningIsBackWithinSecondsOfTheCrowdLeavingAndTheCrowdIsForgotten) {
  run(60s, 1);
  run(5s, 500);
  EXPECT_EQ(run(1s, 500).resting, 0);
  run(50ms, 1);
  EXPECT_LT(run(1s, 500).resting, 0.1);
}

}  // namespace
}  // namespace larch

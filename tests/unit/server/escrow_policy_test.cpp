#include "server/escrow/escrow_policy.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

class EscrowPolicyTest : public testing::Test {
 protected:
  // Two seconds in which each entry commits a millisecond after the leader's sync.
  bool is_open_after(int requests_a_second, double strain, size_t bytes_of_reads = 0) {
    bool is_open = false;
    for (int entry = 0; entry < 1000; ++entry) {
      for (int request = 0; request < requests_a_second / 500; ++request)
        policy_.count_request(true, bytes_of_reads);
      const Index before = std::exchange(last_, last_ + 1);
      policy_.poll(now_ += 900us, {last_, before, before}, false, strain);
      policy_.poll(now_ += 100us, {last_, last_, before}, false, strain);
      is_open = policy_.poll(now_ += 1ms, {last_, last_, last_}, false, strain);
    }
    return is_open;
  }

 private:
  const Options options_{};
  Instant now_;
  Index last_;
  EscrowPolicy policy_{options_, now_};
};

TEST_F(EscrowPolicyTest, ItStaysClosedAtSaturationAndOpensOnceThereIsRoomForItsCost) {
  EXPECT_FALSE(is_open_after(10'000, 1));
  EXPECT_FALSE(is_open_after(10'000, 0.6));
  EXPECT_TRUE(is_open_after(10'000, 0.45));
}

TEST_F(EscrowPolicyTest, SaturationClosesItButItsOwnCostDoesNot) {
  EXPECT_TRUE(is_open_after(10'000, 0.45));
  EXPECT_TRUE(is_open_after(10'000, 0.45 * 1.55));
  EXPECT_FALSE(is_open_after(10'000, 0.9));
}

TEST_F(EscrowPolicyTest, ManyCommitsWithManyReadsCloseItForTheKeepersSake) {
  EXPECT_TRUE(is_open_after(500, 0.1, 3500));
  EXPECT_FALSE(is_open_after(4000, 0.1, 3500));
  EXPECT_TRUE(is_open_after(4000, 0.1));
}

TEST_F(EscrowPolicyTest, AFewWritesKeepItOnALeaderThatIsBusyWithOtherWork) {
  EXPECT_TRUE(is_open_after(500, 1));
}

}  // namespace
}  // namespace larch::server

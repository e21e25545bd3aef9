#include "server/relay/packet_gauge.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

class Gauge : public testing::Test {
 protected:
  static constexpr double kShortTurns = 2;
  static constexpr double kLongTurns = 40;

  void add(int periods, double sent, double packets_a_turn = kShortTurns) {
    for (int period = 0; period < periods; ++period) gauge_.add({sent, packets_a_turn});
  }

  PacketGauge gauge_;
};

TEST_F(Gauge, IsBusyOnlyAfterSeveralPeriodsNearTheBudget) {
  add(3, 1.2);
  EXPECT_FALSE(gauge_.is_busy());
  add(1, 0.95);
  EXPECT_TRUE(gauge_.is_busy());
  add(10, 0.8);
  EXPECT_FALSE(gauge_.is_busy());
  EXPECT_EQ(gauge_.room_for(100, 30), 0);
}

TEST_F(Gauge, HasRoomOnlyForAgentsThatWouldNotMakeItBusy) {
  add(4, 0.7);
  const uint64_t more = gauge_.room_for(60, 30);
  EXPECT_GT(more, 0);
  add(10, 0.7 * static_cast<double>(60 + more) / 60);
  EXPECT_FALSE(gauge_.is_busy());
}

TEST_F(Gauge, HasRoomForAllWhenIdle) {
  add(4, 0);
  EXPECT_EQ(gauge_.room_for(0, 30), 30);
}

TEST_F(Gauge, AMachineThatFallsBehindBelowItsBudgetIsBusyUntilItsLoadFallsOrItRecovers) {
  add(4, 0.6, kLongTurns);
  EXPECT_TRUE(gauge_.is_busy());
  add(10, 0.5);
  EXPECT_FALSE(gauge_.is_busy());
  EXPECT_EQ(gauge_.room_for(100, 30), 0);
  add(100, 0.5);
  EXPECT_EQ(gauge_.room_for(100, 30), 30);
}

TEST_F(Gauge, ABriefPauseIsForgotten) {
  add(3, 0.4, kLongTurns);
  add(4, 0.7);
  EXPECT_FALSE(gauge_.is_busy());
  EXPECT_GT(gauge_.room_for(100, 30), 0);
}

TEST_F(Gauge, FewPacketsInFewTurnsAreNoLoad) {
  add(10, 0.05, kLongTurns);
  EXPECT_FALSE(gauge_.is_busy());
}

}  // namespace
}  // namespace larch::server

#include "server/wall_clocks.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "state/entry.h"

namespace larch::server {
namespace {

using state::WallTime;

constexpr size_t kServers = 5;

// Options takes plain functions.
WallTime true_time;
std::array<WallTime, kServers> ahead;
std::array<WallTime, kServers> paused;  // With both its clocks.
template <size_t kServer>
Options options_of() {
  return {.wall_clock = [] { return true_time + ahead[kServer] - paused[kServer]; },
          .steady_clock = [] { return Instant(true_time - kServer * 1h - paused[kServer]); }};
}

// Server 0 leads.
class WallClocksTest : public testing::Test {
 protected:
  WallClocksTest() {
    true_time = 1000h;
    ahead = paused = {};
    for (size_t server = 0; server < kServers; ++server) clocks_.emplace_back(id(server), options_[server]);
  }

  static ServerId id(size_t server) { return {server + 1}; }

  void send(size_t from, size_t to, WallTime delay) {
    const wire::ClockReading reading = clocks_[from].reading_for(id(to)).value();
    true_time += delay;
    clocks_[to].on_reading(id(from), reading);
  }
  void exchange(std::initializer_list<size_t> followers, WallTime delay = 1ms) {
    for (const size_t follower : followers) {
      send(0, follower, delay);
      send(follower, 0, delay);
      send(0, follower, delay);
    }
  }
  state::Stamp stamp(size_t voters = 3) {
    consensus::Membership membership;
    for (size_t server = 0; server < voters; ++server)
      membership.members.push_back({.id = id(server), .voter = true});
    return clocks_[0].stamp_as_leader(membership).value();
  }
  static void expect_sure(const state::Stamp& stamp, WallTime error) {
    EXPECT_LE(std::chrono::abs(stamp.time - true_time), error);
    EXPECT_EQ(stamp.doubt, 0s);
  }
  static void expect_doubt(const state::Stamp& stamp) {
    EXPECT_LE(stamp.time, true_time + 1ms);
    EXPECT_GE(stamp.latest(), true_time - 1ms);
    EXPECT_GT(stamp.doubt, 59min);
  }

  const std::array<Options, kServers> options_{options_of<0>(), options_of<1>(), options_of<2>(),
                                               options_of<3>(), options_of<4>()};
  std::deque<WallClocks> clocks_;
};

TEST_F(WallClocksTest, RightClocksGiveTheExactTimeHoweverSlowTheLinks) {
  for (const WallTime delay : {1ms, 300ms, 9000ms, 1ms}) {
    exchange({1, 2}, delay);
    expect_sure(stamp(), 0s);
    expect_sure(clocks_[1].stamp_as_follower(id(0)).value(), 0s);
  }
}

TEST_F(WallClocksTest, AnyOneWrongClockOfThreeIsOutvotedAtOnce) {
  exchange({1, 2});
  for (size_t server = 0; server < 3; ++server) {
    for (const WallTime error : {1h, -1h, 0h}) {
      ahead[server] = error;
      expect_sure(stamp(), 1ms);
      exchange({1, 2});
      expect_sure(stamp(), 1ms);
    }
  }
}

TEST_F(WallClocksTest, TwoWrongClocksOfFiveAreOutvoted) {
  ahead[0] = ahead[3] = 1h;
  exchange({1, 2, 3, 4});
  expect_sure(stamp(5), 1ms);
}

TEST_F(WallClocksTest, ALostServerHasItsSayOnlyForAWhile) {
  ahead[0] = 1h;
  exchange({1, 2});
  true_time += 1min;
  exchange({1});
  expect_sure(stamp(), 1ms);
  true_time += 5min;
  exchange({1});
  expect_doubt(stamp());
  ahead[0] = 50ms;
  expect_sure(stamp(), 50ms);
}

TEST_F(WallClocksTest, AFollowerThatDisagreesWithItsLeaderDoubtsBoth) {
  for (const WallTime error : {1h, -1h}) {
    ahead[1] = error;
    exchange({1});
    expect_doubt(clocks_[1].stamp_as_follower(id(0)).value());
  }
}

TEST_F(WallClocksTest, UnlessTheLogBearsOneOut) {
  const state::Entry sure{.inputs = {{{}, state::Note{state::Stamp{true_time}}}}};
  true_time += 3ms;
  clocks_[1].on_committed({.payload = consensus::Payload(codec::encode(sure))});
  for (const size_t wrong : {0, 1}) {
    for (const WallTime error : {WallTime(1h), WallTime(-1h), WallTime(2s), WallTime(-1s)}) {
      ahead = {};
      ahead[wrong] = error;
      exchange({1});
      expect_sure(clocks_[1].stamp_as_follower(id(0)).value(), 3ms);
    }
  }
  ahead = {-1h, 1h};
  exchange({1});
  expect_doubt(clocks_[1].stamp_as_follower(id(0)).value());
}

TEST_F(WallClocksTest, AMachineThatWasPausedIsNoWitnessForItself) {
  const auto commit = [&] {
    const state::Entry sure{.inputs = {{{}, state::Note{state::Stamp{options_[0].wall_clock()}}}}};
    clocks_[0].on_committed({.payload = consensus::Payload(codec::encode(sure))});
  };
  exchange({1});
  commit();
  true_time += 2h;
  paused[0] = 2h - 1s;
  exchange({1});
  commit();  // Of an entry that was dated before it heard the other.
  expect_doubt(stamp());
}

TEST_F(WallClocksTest, AFollowerDatesNothingByItsOwnClockAlone) {
  EXPECT_FALSE(clocks_[1].can_stamp_as_follower(id(0)));
  exchange({1});
  EXPECT_TRUE(clocks_[1].can_stamp_as_follower(id(0)));
  EXPECT_FALSE(clocks_[1].can_stamp_as_follower(ServerId{}));
}

}  // namespace
}  // namespace larch::server

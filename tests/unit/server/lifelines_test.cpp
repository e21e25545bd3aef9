#include "server/relay/lifelines.h"

#include <gtest/gtest.h>

#include "unit/scripted_transport.h"

namespace larch::server {
namespace {

// Server 1 leads. Agent n has connection n to it.
class Rescues : public testing::Test {
 protected:
  static uint64_t epoch(uint64_t agent, uint64_t attachment) { return (agent << 32) + attachment; }
  static Path through(ServerId follower) { return {{9000 + follower.value}, channel_base(follower) + 1}; }
  void send_away(uint64_t agent, ServerId follower) {
    lifelines.on_attached({{agent}}, epoch(agent, 1));
    lifelines.on_sent_through(follower, epoch(agent, 1));
    lifelines.on_attached(through(follower), epoch(agent, 2));
  }
  std::vector<uint64_t> called(Duration at, std::vector<ServerId> silent) {
    lifelines.poll(Instant{1h} + at, std::move(silent));
    std::vector<uint64_t> agents;
    for (const auto& [connection, messages] : std::exchange(transport.sent, {})) {
      EXPECT_EQ(std::get<wire::Reroute>(messages.at(0)).through, ServerId{1});
      agents.push_back(connection.value);
    }
    return agents;
  }

  const ServerId second{2};
  const ServerId third{3};
  ScriptedTransport transport;
  const Options options{};
  Counters counters;
  Lifelines lifelines{{1}, transport, options, counters};
};

TEST_F(Rescues, CallOnceTheAgentsOfASilentFollowerAndNoOthers) {
  send_away(1, second);
  send_away(2, third);
  EXPECT_TRUE(called(0ms, {}).empty());
  EXPECT_EQ(called(1ms, {second}), std::vector<uint64_t>{1});
  EXPECT_TRUE(called(2ms, {second}).empty());
}

TEST_F(Rescues, ReachAnAgentThatIsOnItsWayThereOrWasToldToLeaveButNeverHeard) {
  lifelines.on_attached({{1}}, epoch(1, 1));
  lifelines.on_sent_through(second, epoch(1, 1));
  send_away(2, second);
  lifelines.on_sent_through(third, epoch(2, 2));
  EXPECT_EQ(called(0ms, {second}), (std::vector<uint64_t>{1, 2}));
}

TEST_F(Rescues, SpareAnAgentThatHasMovedOnOrHungUp) {
  for (const uint64_t agent : {1, 2, 3}) send_away(agent, second);
  lifelines.on_attached({{1}}, epoch(1, 3));
  lifelines.on_attached(through(third), epoch(2, 3));
  lifelines.on_connection_closed({3});
  lifelines.on_attached(through(second), epoch(3, 3));
  EXPECT_TRUE(called(0ms, {second}).empty());
}

TEST_F(Rescues, OfACrowdAreSpacedOutAndEndWithTheSilence) {
  for (uint64_t agent = 1; agent <= 400; ++agent) send_away(agent, second);
  EXPECT_EQ(called(0ms, {second}).size(), options.agents_rescued_at_once);
  EXPECT_EQ(called(10 * options.rescue_gap, {second}).size(), 10);
  EXPECT_TRUE(called(1s, {}).empty());
}

}  // namespace
}  // namespace larch::server

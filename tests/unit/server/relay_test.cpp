#include "server/relay/relay.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "server/relay/reach_watch.h"
#include "unit/scripted_transport.h"

namespace larch::server {
namespace {

TEST(Relays, AnAgentThatAwaitsItsHeartbeatHearsThatTheLinkMoves) {
  ScriptedTransport transport;
  const Options options;
  wire::Outbox outbox(transport);
  Relay relay(outbox, options);
  const wire::ConnectionId agent = transport.accept();
  const wire::ConnectionId upstream = agent + 1;
  const Instant began{1h};
  const auto words_after = [&](Duration progress) {
    transport.heard[upstream] = began + progress;
    relay.poll(began + 1s);
    return transport.take<wire::Alive>(agent).size();
  };
  relay.set_leader({1}, "leader:1");
  relay.from_agent(began, agent, wire::Attach{wire::Epoch{1}});
  relay.on_open(upstream);
  relay.from_leader({}, {1, wire::encode(wire::Attached{})});
  EXPECT_EQ(words_after(300ms), 0);
  relay.from_agent(began + 300ms, agent, wire::Heartbeat{});
  EXPECT_EQ(words_after(600ms), 1);
  EXPECT_EQ(words_after(600ms), 0);
  relay.from_leader({}, {1, wire::encode(wire::HeartbeatReply{})});
  EXPECT_EQ(words_after(900ms), 0);
}

TEST(Relays, TheLeaderIsDialledAgainIfItsConnectionFallsSilent) {
  ScriptedTransport transport;
  const Options options;
  wire::Outbox outbox(transport);
  Relay relay(outbox, options);
  const wire::ConnectionId agent = transport.accept();
  const wire::ConnectionId upstream = agent + 1;
  const Instant began{1h};
  const auto is_closed_after = [&](Duration span) {
    relay.poll(began + span);
    return transport.closed.contains(upstream);
  };
  relay.set_leader({1}, "leader:1");
  relay.from_agent(began, agent, wire::Attach{wire::Epoch{1}});
  relay.on_open(upstream);
  relay.from_agent(began, agent, wire::Heartbeat{});
  relay.from_leader({}, {1, wire::encode(wire::HeartbeatReply{})});
  EXPECT_FALSE(is_closed_after(10s));
  relay.from_agent(began + 10s, agent, wire::Heartbeat{});
  transport.heard[upstream] = began + 12s;  // A large message is ahead of it.
  EXPECT_FALSE(is_closed_after(14s));
  relay.from_agent(began + 14s, agent, wire::Attach{wire::Epoch{2}});
  EXPECT_TRUE(is_closed_after(15s));
  relay.from_agent(began + 15s, agent, wire::Attach{wire::Epoch{3}});
  EXPECT_NE(transport.dialled.at("leader:1"), upstream);
}

TEST(Relays, AnswersDoNotPileUpForASlowAgent) {
  ScriptedTransport transport;
  const Options options;
  wire::Outbox outbox(transport);
  Relay relay(outbox, options);
  const wire::ConnectionId agent = transport.accept();
  relay.set_leader({1}, "leader:1");
  relay.from_agent({}, agent, wire::Attach{wire::Epoch{1}});
  transport.clogged[agent] = 0;

  const wire::Relayed large{1,
                            wire::encode(wire::Answers{.results = {{.value = std::string(1 << 20, 'x')}}})};
  for (int i = 0; i < 40; ++i) relay.from_leader({}, large);
  const auto answers = transport.take<wire::Answers>(agent);
  ASSERT_EQ(answers.size(), 40);
  EXPECT_EQ(answers.front().status, Status::ok);
  EXPECT_EQ(answers.back().status, Status::retry);
  EXPECT_LT(transport.backlog(agent), options.max_answer_backlog + (2 << 20));
}

TEST(Relays, TheLeadersNameIsDialledAgainIfItLedToAServerThatAttachesNobody) {
  ScriptedTransport transport;
  const Options options;
  wire::Outbox outbox(transport);
  Relay relay(outbox, options);
  const wire::ConnectionId agent = transport.accept();
  relay.set_leader({1}, "leader:1");
  relay.from_agent({}, agent, wire::Attach{wire::Epoch{1}});
  const wire::ConnectionId wrong = transport.dialled.at("leader:1");
  relay.from_leader({}, {1, wire::encode(wire::Detached{wire::Epoch{1}})});
  relay.from_agent({}, agent, wire::Attach{wire::Epoch{2}});
  EXPECT_TRUE(transport.closed.contains(wrong));
  EXPECT_NE(transport.dialled.at("leader:1"), wrong);
  EXPECT_EQ(relay.take_misses(), std::vector{wire::Epoch{1}});
}

TEST(Relays, OnlyAConnectionThatNeverLedToTheLeaderIsAMiss) {
  ScriptedTransport transport;
  const Options options;
  wire::Outbox outbox(transport);
  Relay relay(outbox, options);
  const wire::ConnectionId agent = transport.accept();
  const Instant began{1h};
  const auto misses_after = [&](Duration span) {
    relay.from_agent(began + span, agent, wire::Attach{wire::Epoch{1}});
    return !relay.take_misses().empty();
  };
  relay.set_leader({1}, "leader:1");
  EXPECT_FALSE(misses_after(0s));
  EXPECT_FALSE(misses_after(2s));
  EXPECT_TRUE(misses_after(3s));  // A hung process never ends its handshake.
  relay.on_close(transport.dialled.at("leader:1"));
  EXPECT_FALSE(relay.take_misses().empty());

  EXPECT_FALSE(misses_after(4s));
  relay.on_open(transport.dialled.at("leader:1"));
  relay.from_leader({}, {4, wire::encode(wire::Attached{})});
  relay.on_close(transport.dialled.at("leader:1"));
  EXPECT_TRUE(relay.take_misses().empty());
}

// A leader of release 0.9.0 takes this relay for a steward.
class OldLeader : public testing::Test {
 protected:
  OldLeader() { relay.set_leader({1}, "leader:1"); }

  void attach_as_ward(wire::Epoch epoch, wire::Epoch gives_up) {
    relay.from_agent(now, agent, wire::Attach{epoch, gives_up});
    if (!channel) relay.on_open(upstream);
    ++channel;
    from_leader(wire::Attached{.epoch = epoch, .ward = 7, .applied = {1}});
  }
  void from_leader(const wire::Message& message) { relay.from_leader(now, {channel, wire::encode(message)}); }

  ScriptedTransport transport;
  const Options options;
  wire::Outbox outbox{transport};
  Relay relay{outbox, options};
  const wire::ConnectionId agent = transport.accept();
  const wire::ConnectionId upstream = agent + 1;
  const Instant now{1h};
  wire::ChannelId channel;
};

TEST_F(OldLeader, AnAgentThatItHasSentAwayIsTurnedBackUnlessItComesAgain) {
  attach_as_ward({2}, {1});
  EXPECT_TRUE(transport.take<wire::Attached>(agent).empty());
  EXPECT_EQ(transport.take<wire::Detached>(agent).size(), 1);
  attach_as_ward({3}, {1});
  EXPECT_EQ(transport.take<wire::Attached>(agent).size(), 1);
}

TEST_F(OldLeader, AWardGetsNoRangeAndSoEveryWriteIsClearedAtOnce) {
  attach_as_ward({1}, {});
  const wire::Fill fill{.id = {1}, .span = Span::node(Key::of("A"))};
  from_leader(wire::Answers{.fill = fill});
  EXPECT_FALSE(transport.take<wire::Answers>(agent).at(0).fill);
  from_leader(wire::Brought{.fills = {fill}});
  EXPECT_TRUE(transport.take<wire::Brought>(agent).at(0).fills.empty());

  wire::Bulletin bulletin{.logged = {{1}, {5}}};
  codec::Encoder notices(bulletin.notices);
  for (const uint64_t notice : {1, 2}) {
    notices.put(wire::NoticeId{notice});
    notices.put(uint64_t{8});
    notices.put(size_t{1});
    notices.put(fill.span);
  }
  relay.on_bulletin(bulletin);
  const wire::Clearance clearance = transport.take<wire::Clearance>(upstream).at(0);
  EXPECT_EQ(clearance.term, Term{1});
  EXPECT_EQ(clearance.seen, wire::NoticeId{2});
}

TEST(ReachWatch, NoComplaintMovesTheLeadWhileTheAgentsFindTheirOwnWay) {
  ReachWatch watch;
  wire::Epoch epoch;
  for (Instant now{1h}; now < Instant{1h + 10s}; now += 1s) {
    EXPECT_EQ(watch.on_complaint(now, ServerId{2}, {++epoch}), std::nullopt);
    watch.on_reached(now, ++epoch);
  }
}

TEST(ReachWatch, AnAgentThatHasAttachedCancelsOnlyItsOwnComplaintsHoweverLateTheyCome) {
  ReachWatch watch;
  const Instant began{1h};
  const ServerId follower{2};
  const wire::Epoch lucky{1ULL << 40};
  const wire::Epoch stranded{1ULL << 50};
  watch.on_reached(began, lucky + 2);
  EXPECT_EQ(watch.on_complaint(began + 1s, follower, {lucky}), std::nullopt);
  EXPECT_EQ(watch.on_complaint(began + 4s, follower, {lucky + 1, stranded}), std::nullopt);
  watch.on_reached(began + 5s, lucky + 3);
  EXPECT_EQ(watch.on_complaint(began + 6s, follower, {stranded + 1}), follower);
}

TEST(ReachWatch, OnlyComplaintsThatGoOnMoveTheLead) {
  ReachWatch watch;
  const Instant began{1h};
  const ServerId follower{2};
  EXPECT_EQ(watch.on_complaint(began, follower, {wire::Epoch{1}}), std::nullopt);
  EXPECT_EQ(watch.on_complaint(began + 60s, follower, {wire::Epoch{1}}), std::nullopt);
  EXPECT_EQ(watch.on_complaint(began + 61s, follower, {wire::Epoch{1}}), std::nullopt);
  EXPECT_EQ(watch.on_complaint(began + 62s, follower, {wire::Epoch{1}}), follower);
  EXPECT_EQ(watch.on_complaint(began + 63s, follower, {wire::Epoch{1}}), std::nullopt);
  EXPECT_EQ(watch.on_complaint(began + 64s, follower, {wire::Epoch{1}}), ServerId{});
}

}  // namespace
}  // namespace larch::server

#include "server/relay/relay.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "server/relay/reach_watch.h"
#include "unit/scripted_transport.h"

namespace larch::server {
namespace {

struct IdleHost final : Host {
  void raise_folder_format(uint32_t /*format*/) override {}
  uint32_t folder_format() const override { return kBaseFormat; }
  bool has_listed(Term /*promotion*/) const override { return false; }
  void write_log(consensus::WriteBatch /*batch*/) override {}
  void load_entries(const consensus::Load& /*load*/) override {}
  void apply(std::vector<consensus::Entry> /*entries*/) override {}
  void scout(Scouting /*scouting*/) override {}
  void read(std::vector<ReadJobPtr> /*jobs*/) override {}
  void fetch_snapshot(const consensus::FetchSnapshot& /*fetch*/) override {}
  uint64_t draw_secret() override { return 1; }
  void preview(Preview /*preview*/) override {}
  void run_admin(wire::ConnectionId /*connection*/, wire::AdminCall /*call*/) override {}
  void stop(const std::string& /*why*/) override {}
  void give_up(const consensus::Parting& /*parting*/) override {}
};

TEST(Relays, AnAgentThatAwaitsItsHeartbeatHearsThatTheLinkMoves) {
  ScriptedTransport transport;
  IdleHost host;
  const Options options;
  Counters counters;
  wire::Outbox outbox(transport);
  const AppliedSessions sessions;
  Relay relay({outbox, host, sessions, options, counters});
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
  IdleHost host;
  const Options options;
  Counters counters;
  wire::Outbox outbox(transport);
  const AppliedSessions sessions;
  Relay relay({outbox, host, sessions, options, counters});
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
  IdleHost host;
  const Options options;
  Counters counters;
  wire::Outbox outbox(transport);
  const AppliedSessions sessions;
  Relay relay({outbox, host, sessions, options, counters});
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
  IdleHost host;
  const Options options;
  Counters counters;
  wire::Outbox outbox(transport);
  const AppliedSessions sessions;
  Relay relay({outbox, host, sessions, options, counters});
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
  IdleHost host;
  const Options options;
  Counters counters;
  wire::Outbox outbox(transport);
  const AppliedSessions sessions;
  Relay relay({outbox, host, sessions, options, counters});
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
  relay.on_close({}, transport.dialled.at("leader:1"));
  EXPECT_FALSE(relay.take_misses().empty());

  EXPECT_FALSE(misses_after(4s));
  relay.on_open(transport.dialled.at("leader:1"));
  relay.from_leader({}, {4, wire::encode(wire::Attached{})});
  relay.on_close({}, transport.dialled.at("leader:1"));
  EXPECT_TRUE(relay.take_misses().empty());
}

// A relay that is the steward of its one agent.
class OneWard : public testing::Test {
 protected:
  OneWard() {
    relay.set_leader({1}, "leader:1");
    relay.from_agent(now, agent, wire::Attach{wire::Epoch{1}});
    relay.on_open(upstream);
    from_leader(wire::Attached{.epoch = {1}, .ward = 7, .applied = {1}});
  }

  void from_leader(const wire::Message& message) { relay.from_leader(now, {1, wire::encode(message)}); }

  ScriptedTransport transport;
  IdleHost host;
  const Options options;
  Counters counters;
  wire::Outbox outbox{transport};
  AppliedSessions sessions;
  Relay relay{{outbox, host, sessions, options, counters}};
  const wire::ConnectionId agent = transport.accept();
  const wire::ConnectionId upstream = agent + 1;
  const Instant now{1h};
};

// A transfer was given up while its recall was still on its way.
TEST_F(OneWard, ALateAnswerToARecallOfAllEndsNoLaterLease) {
  const Span span = Span::node(Key::of("A"));
  from_leader(wire::Recall{.tag = {1}, .all = true});
  relay.from_agent(now, agent, wire::Heartbeat{.tag = {1}, .wants_lease = true});
  from_leader(wire::HeartbeatReply{.tag = {1}, .lease = 400ms});
  from_leader(wire::Answers{.fill = wire::Fill{.id = {1}, .span = span}});
  relay.from_agent(now, agent, wire::Recalled{.tag = {1}, .all = true});

  wire::Bulletin bulletin;
  codec::Encoder notice(bulletin.notices);
  notice.put(wire::NoticeId{1});
  notice.put(AttachmentId{8});
  notice.put(size_t{1});
  notice.put(span);
  relay.on_bulletin(now, bulletin);
  relay.poll(now);
  EXPECT_EQ(transport.take<wire::Clearance>(upstream).at(0).delayed, std::vector{wire::NoticeId{1}});
}

TEST_F(OneWard, OnlyTheFirstReadWaitsForAStalledDisk) {
  const wire::Reads reads{.session = {SessionId{1}, 5}, .allow_cached = true, .reads = {Get{Key::of("A")}}};
  sessions.reset({{reads.session.id, state::SecretCheck(state::digest_of(reads.session.secret))}});
  relay.on_bulletin(now, {.applied = {1}, .logged = {.term = {1}}, .opens = true});
  relay.set_applied({1});
  relay.from_agent(now, agent, wire::Heartbeat{.tag = {1}, .wants_lease = true});
  from_leader(wire::HeartbeatReply{.tag = {1}, .lease = 400ms});
  transport.sent.clear();
  const auto passed_on_with_read_at = [&](Duration later) {
    relay.poll(now + later);
    relay.from_agent(now + later, agent, reads);
    relay.poll(now + later);
    return transport.take<wire::Relayed>(upstream).size();
  };
  EXPECT_EQ(passed_on_with_read_at(0ms), 0);
  EXPECT_EQ(passed_on_with_read_at(100ms), 2);
  EXPECT_EQ(passed_on_with_read_at(101ms), 1);
  relay.on_read(make_job({.of_steward = 1}));
  EXPECT_EQ(passed_on_with_read_at(102ms), 0);
}

TEST(UnsettledWrites, AStoreThatStandsStillKeepsOnlySoManyBytesOfThem) {
  UnsettledWrites writes;
  const Index stalled_at{1};
  writes.open(stalled_at);
  const auto add_megabyte = [&](uint64_t number) {
    UnsettledWrites::Write write;
    for (int node = 0; node < 500; ++node)
      write.spans.push_back(Span::node(Key::of("A", node, std::string(1000, 'x'))));
    writes.add({number}, std::move(write));
    writes.settle({number}, stalled_at + number);
    writes.forget(stalled_at, Options{}.max_settled_writes);
  };
  for (uint64_t number = 1; number <= 100; ++number) add_megabyte(number);
  EXPECT_TRUE(writes.knows_all(stalled_at));
  for (uint64_t number = 101; number <= 140; ++number) add_megabyte(number);
  EXPECT_EQ(writes.find({1}), nullptr);
  EXPECT_FALSE(writes.knows_all(stalled_at));
  EXPECT_TRUE(writes.knows_all(stalled_at + 40));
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

#include "fill/packing.h"
#include "unit/agent/agent_fixture.h"

namespace larch::agent {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// The agent holds one range, and its leader has a packet budget.
class BudgetedLeader : public AgentTest {
 protected:
  void SetUp() override {
    packet_budget_ = 20'000;
    start();
    read();
    const wire::Reads miss = sent<wire::Reads>(uplink_).at(0);
    receive(uplink_, wire::Answers{miss.route,
                                   kSession.id,
                                   miss.tag,
                                   Status::ok,
                                   false,
                                   {Result{}},
                                   wire::Fill{{1}, miss.fill.value().bounds, false, fill::pack({})}});
    idle(2s);
    await_heartbeat();
  }

  void read() {
    receive(client_, wire::Reads{.session = kSession, .allow_cached = true, .reads = {Get{key_}}});
  }
  void ping(wire::ConnectionId client) { receive(client, wire::Ping{.sessions = {kSession}}); }
  std::vector<wire::Heartbeat> answer_heartbeats() {
    auto beats = sent<wire::Heartbeat>(uplink_);
    for (const wire::Heartbeat& beat : beats)
      receive(uplink_, wire::HeartbeatReply{beat.tag, beat.wants_lease ? 500ms : 0ms});
    return beats;
  }
  std::vector<wire::Heartbeat> idle(Duration span) {
    std::vector<wire::Heartbeat> beats;
    for (const Instant end = now_ + span; now_ < end; run(1ms)) {
      for (const wire::Heartbeat& beat : answer_heartbeats()) beats.push_back(beat);
    }
    return beats;
  }
  void await_heartbeat() {
    while (idle(1ms).empty()) {
    }
  }
  bool has_lease() { return table_.lease_end() > now_; }
  size_t attaches() {
    return sent<wire::Attach>(server(1)).size() + sent<wire::Attach>(server(2)).size() +
           sent<wire::Attach>(server(3)).size();
  }

  const Key key_ = Key::of("PAT", 7, "name");
};

TEST_F(BudgetedLeader, HearsFromAnIdleAgentOnceASecondAndGivesItNoLease) {
  const auto beats = idle(10s);
  EXPECT_THAT(beats, SizeIs(testing::AllOf(testing::Ge(10), testing::Le(11))));
  EXPECT_THAT(beats, testing::Each(testing::Field(&wire::Heartbeat::wants_lease, false)));
  EXPECT_FALSE(has_lease());
}

TEST_F(BudgetedLeader, AnswersTheFirstReadAfterALapseAndTheCacheAnswersTheNext) {
  read();
  const wire::Reads forwarded = sent<wire::Reads>(uplink_).at(0);
  EXPECT_FALSE(forwarded.fill);
  answer_heartbeats();
  receive(uplink_, wire::Answers{forwarded.route, kSession.id, forwarded.tag, Status::ok, false, {Result{}}});
  read();
  EXPECT_THAT(sent<wire::Reads>(uplink_), IsEmpty());
  EXPECT_TRUE(sent<wire::Answers>(client_).back().cached);
}

TEST_F(BudgetedLeader, GivesNoLeaseByAReplyToAnEarlierHeartbeat) {
  run(1s);
  const wire::Heartbeat earlier = sent<wire::Heartbeat>(uplink_).at(0);
  read();
  receive(uplink_, wire::HeartbeatReply{earlier.tag, 500ms});
  EXPECT_FALSE(has_lease());
  answer_heartbeats();
  EXPECT_TRUE(has_lease());
}

TEST_F(BudgetedLeader, GetsNoAnswerToARecallOfALapsedLease) {
  receive(uplink_, wire::Recall{.ranges = {{1}}});
  EXPECT_THAT(sent<wire::Recalled>(uplink_), IsEmpty());
  EXPECT_EQ(core_->counters().recalls, 1);
}

TEST_F(BudgetedLeader, IsNotToldThatALeaseHasEndedWhileAReadAwaitsItsAnswer) {
  read();
  const wire::Reads forwarded = sent<wire::Reads>(uplink_).at(0);
  answer_heartbeats();
  for (uint64_t tag = 1; tag <= 8; ++tag) receive(uplink_, wire::Recall{.tag = {tag}});
  EXPECT_TRUE(has_lease());
  receive(uplink_, wire::Answers{forwarded.route, kSession.id, forwarded.tag, Status::ok, false, {Result{}}});
  receive(uplink_, wire::Recall{.tag = {9}});
  EXPECT_FALSE(has_lease());
  EXPECT_TRUE(sent<wire::Recalled>(uplink_).back().ends_lease);
}

TEST_F(BudgetedLeader, HasASuccessorWithoutOneThatKeepsLeasesRunning) {
  packet_budget_ = 0;
  tell(2, 2, 2);
  accept_attach(2);
  for (int look = 0; look < 20; ++look) {
    idle(100ms);
    EXPECT_TRUE(has_lease());
  }
}

TEST_F(BudgetedLeader, HasASuccessorWithoutOneThatGetsALonePingAtOnceAndACrowdsInFewPackets) {
  packet_budget_ = 0;
  tell(2, 2, 2);
  accept_attach(2);
  idle(2s);
  client_ = add_client();
  ping(client_);
  EXPECT_THAT(sent<wire::Ping>(uplink_), SizeIs(1));
  size_t packets = 0;
  size_t held = 0;
  for (const Instant end = now_ + 10s; now_ < end; idle(10ms)) {
    ping(client_);
    const size_t left = sent<wire::Ping>(uplink_).size();
    packets += left > 0 ? 1 : 0;
    held = held + 1 - left;
    ASSERT_LE(held, 25U) << "one has waited for over 250 ms";
  }
  EXPECT_LE(packets, 50U);
}

TEST_F(BudgetedLeader, GetsPingsTogetherWithinHalfASecondOrAheadOfACall) {
  ping(client_);
  idle(400ms);
  ping(add_client());
  EXPECT_THAT(sent<wire::Ping>(uplink_), IsEmpty());
  idle(100ms);
  EXPECT_THAT(sent<wire::Ping>(uplink_), SizeIs(2));

  transport_.sent.clear();
  ping(client_);
  request(client_, Set{key_, ""});
  EXPECT_TRUE(std::holds_alternative<wire::Ping>(transport_.sent[uplink_].at(0)));
}

TEST_F(BudgetedLeader, GetsAHeartbeatInThePacketOfAPingThatHasWaited) {
  ping(client_);
  run(500ms);
  EXPECT_THAT(sent<wire::Ping>(uplink_), SizeIs(1));
  EXPECT_THAT(sent<wire::Heartbeat>(uplink_), SizeIs(1));
}

TEST_F(BudgetedLeader, GetsPingsAtOnceInANewAttachment) {
  tell(2, 2, 2);
  accept_attach(2);
  receive(client_, wire::Resend{});
  ping(client_);
  EXPECT_THAT(sent<wire::Ping>(uplink_), SizeIs(1));
}

TEST_F(BudgetedLeader, IsLeftWithinTwoSecondsOfFallingSilent) {
  run(1800ms);
  EXPECT_EQ(core_->counters().silences, 1);
  EXPECT_EQ(attaches(), 1);
}

TEST_F(BudgetedLeader, IsLeftSoonerIfACallGoesUnanswered) {
  read();
  answer_heartbeats();
  request(client_, Set{key_, ""});
  run(1200ms);
  EXPECT_EQ(core_->counters().silences, 1);
}

TEST_F(BudgetedLeader, IsNotSoughtThroughFollowersDuringTheElectionAfterItsDeath) {
  core_->on_close(now_, server(1), "reset");
  run(400ms);
  EXPECT_EQ(attaches(), 0);
  tell(2, 2, 2);
  EXPECT_THAT(sent<wire::Attach>(server(2)), SizeIs(1));
}

TEST_F(BudgetedLeader, IsSoughtThroughAFollowerIfItLivesButCannotBeReached) {
  core_->on_close(now_, server(1), "reset");
  run(500ms);
  EXPECT_EQ(attaches(), 1);
}

TEST_F(BudgetedLeader, HasASuccessorThatCannotBeReachedSoughtThroughAFollowerAtOnce) {
  core_->on_close(now_, server(2), "reset");
  tell(3, 2, 2);
  EXPECT_THAT(sent<wire::Attach>(server(3)), SizeIs(1));
}

}  // namespace
}  // namespace larch::agent

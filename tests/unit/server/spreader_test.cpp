#include "server/relay/spreader.h"

#include <gtest/gtest.h>

#include "unit/scripted_transport.h"

namespace larch::server {
namespace {

// Server 1 leads two followers, and 100 agents that go where they are told.
class Spreading : public testing::Test {
 protected:
  Spreading() {
    for (uint64_t agent = 1; agent <= 100; ++agent) attachments.attach({{agent}}, 1);
  }

  // Each turn of the loop finds so many packets.
  void run(Duration span, Duration turn, int packets) {
    for (const Instant end = now_ + span; now_ < end;) {
      for (int packet = 0; packet < packets; ++packet) {
        now_ += turn / packets;
        spreader_.count(now_, {{1}}, wire::Heartbeat{});
      }
      if (now_ >= proposed_at_ + commit_time) {
        commits_.poll(now_, last_, last_);
        if (round_trip) spreader_.count_round_trip({{1}}, *round_trip);
        ++last_;
        proposed_at_ = now_;
      }
      commits_.poll(now_, last_, last_ - 1);
      spreader_.poll(now_);
      obey();
    }
  }
  bool crowded() const { return spreader_.crowded(); }
  size_t through(uint64_t follower) const { return attachments.on({kRelays + follower}).size(); }

  ScriptedTransport transport;
  const Options options{};
  Attachments attachments{transport, options, {1}};
  Counters counters;
  Lifelines lifelines{{1}, transport, options, counters};
  bool third_is_down = false;
  uint64_t third_trails_by = 0;
  Duration commit_time = 2ms;
  std::optional<Duration> round_trip;  // To a direct agent.

 private:
  static constexpr uint64_t kRelays = 1024;

  consensus::Report report() {
    committed_ = committed_ + 200;
    if (!third_is_down) third_match_ = committed_ - third_trails_by;
    return {.leader = {1},
            .last_index = committed_ + 4,
            .commit_index = committed_,
            .members = {{{.id = {1}}, committed_}, {{.id = {2}}, committed_}, {{.id = {3}}, third_match_}}};
  }

  void obey() {
    for (auto& [connection, messages] : std::exchange(transport.sent, {})) {
      for (wire::Message& message : messages) {
        Path from{connection};
        if (const auto* relayed = std::get_if<wire::Relayed>(&message)) {
          from.channel = relayed->channel;
          message = wire::decode(relayed->message);
        }
        const auto* order = std::get_if<wire::Reroute>(&message);
        if (order == nullptr) continue;
        const uint64_t agent = from.channel != 0 ? from.channel % kRelays : connection.value;
        attachments.detach(attachments.find(from));
        attachments.attach(order->through.value == 1
                               ? Path{{agent}}
                               : Path{{kRelays + order->through.value}, channel_base(order->through) + agent},
                           1);
      }
    }
  }

  Instant now_{1h};
  Index last_{1};
  Instant proposed_at_;
  Index committed_;
  Index third_match_;
  CommitTimer commits_{now_};
  Spreader spreader_{
      [this](Instant /*now*/) { return report(); }, commits_, attachments, lifelines, options, now_};
};

TEST_F(Spreading, ALoopThatKeepsUpKeepsItsAgents) {
  run(5s, 100us, 2);
  EXPECT_EQ(attachments.relayed_count(), 0);
}

TEST_F(Spreading, PacketsAreSavedOnlyWhileManyAgentsSendMany) {
  run(1s, 1ms, 2);
  EXPECT_FALSE(crowded());
  run(1s, 100us, 2);
  EXPECT_TRUE(crowded());
  for (uint64_t agent = 9; agent <= 100; ++agent) attachments.detach(attachments.find({{agent}}));
  run(1s, 100us, 2);
  EXPECT_FALSE(crowded());
}

TEST_F(Spreading, ANewLeaderExpectsACrowdAndAFailoversPauseDoesNotEndOne) {
  EXPECT_TRUE(crowded());
  run(1s, 100us, 2);
  run(500ms, 1ms, 1);
  EXPECT_TRUE(crowded());
}

TEST_F(Spreading, AnIdleLoopDoesNotSeemToLag) {
  run(5s, 5ms, 1);
  EXPECT_EQ(attachments.relayed_count(), 0);
}

TEST_F(Spreading, TooManyPacketsSendAgentsToEveryFollower) {
  run(2s, 50us, 3);
  EXPECT_GT(through(2), 10);
  EXPECT_GT(through(3), 10);
}

TEST_F(Spreading, ALaggingLoopSendsAgentsAwayHoweverFewThePackets) {
  run(2s, 2ms, 10);
  EXPECT_GT(attachments.relayed_count(), 50);
}

TEST_F(Spreading, CommitsThatQueueOnACrowdedLeaderSendAgentsAwayUntilTheyStop) {
  run(2s, 100us, 2);
  commit_time = 7ms;
  run(2s, 100us, 2);
  EXPECT_EQ(attachments.relayed_count(), 0);
  commit_time = 10ms;
  run(2s, 100us, 2);
  commit_time = 2ms;
  run(2s, 100us, 2);
  commit_time = 10ms;  // Their return has filled the link again.
  run(2s, 100us, 2);
  const size_t away = attachments.relayed_count();
  EXPECT_GT(away, 50);
  commit_time = 7500us;
  run(10s, 100us, 2);
  EXPECT_GT(attachments.relayed_count(), away / 2);
  commit_time = 2ms;
  run(30s, 100us, 2);
  EXPECT_EQ(attachments.relayed_count(), 0);
}

TEST_F(Spreading, CommitsThatQueueElsewhereThanInTheLeadersLinkMoveNobody) {
  round_trip = 2ms;
  run(2s, 100us, 2);
  commit_time = 10ms;
  run(3s, 100us, 2);
  EXPECT_EQ(attachments.relayed_count(), 0);
  round_trip = 10ms;
  run(2s, 100us, 2);
  EXPECT_GT(attachments.relayed_count(), 50);
}

TEST_F(Spreading, ALinkThatKeepsPausingButEmptiesInBetweenMovesNobody) {
  for (int pause = 0; pause < 100; ++pause) {
    commit_time = 2ms;
    run(3ms, 100us, 2);
    commit_time = 40ms;
    run(40ms, 100us, 2);
  }
  EXPECT_EQ(attachments.relayed_count(), 0);
}

TEST_F(Spreading, AgentsAreBackWithinThreeSecondsOfEachPassingFault) {
  for (int fault = 0; fault < 2; ++fault) {
    commit_time = 2ms;
    run(15s, 100us, 2);
    commit_time = 30ms;
    run(2s, 100us, 2);
    EXPECT_GT(attachments.relayed_count(), 50);
    commit_time = 7ms;  // Too quick to send any away, but with little to spare.
    run(3s, 100us, 2);
    EXPECT_EQ(attachments.relayed_count(), 0);
  }
}

TEST_F(Spreading, CommitsThatAreAlwaysSlowOrSlowWithFewPacketsMoveNobody) {
  commit_time = 30ms;
  run(5s, 100us, 2);
  commit_time = 90ms;
  run(5s, 1ms, 1);
  EXPECT_EQ(attachments.relayed_count(), 0);
}

TEST_F(Spreading, TheBurstAfterAFailoverMovesNobody) {
  run(500ms, 2ms, 200);
  run(2s, 100us, 1);
  EXPECT_EQ(attachments.relayed_count(), 0);
}

TEST_F(Spreading, NobodyIsSentToAFollowerThatHasFallenBehind) {
  run(1s, 100us, 1);
  third_is_down = true;
  run(2s, 2ms, 10);
  EXPECT_GT(through(2), 50);
  EXPECT_EQ(through(3), 0);
}

TEST_F(Spreading, NobodyIsSentToAFollowerThatHasJustFallenSilent) {
  lifelines.poll({}, {{3}});
  run(2s, 2ms, 10);
  EXPECT_GT(through(2), 50);
  EXPECT_EQ(through(3), 0);
}

TEST_F(Spreading, AFollowerThatTrailsTheOtherLosesAgentsToIt) {
  third_trails_by = 1;
  run(3s, 50us, 3);
  const size_t share = through(3);
  EXPECT_GT(share, 30);
  third_trails_by = 8;
  run(4s, 50us, 3);
  EXPECT_LT(through(3), share - 5);
  EXPECT_GT(through(2), share + 5);
}

TEST_F(Spreading, AfterAFailedReturnAgentsComeBackOnlyOnceTheLoopHasRoomToSpare) {
  run(2s, 2ms, 10);
  run(2s, 1ms, 5);
  run(2s, 2ms, 10);
  run(1s, 1ms, 5);
  const size_t away = attachments.relayed_count();
  run(20s, 1ms, 5);
  EXPECT_EQ(attachments.relayed_count(), away);
  for (int second = 0; second < 30; ++second) {
    run(970ms, 1ms, 1);
    run(30ms, 2ms, 10);
  }
  EXPECT_EQ(attachments.relayed_count(), 0);
}

}  // namespace
}  // namespace larch::server

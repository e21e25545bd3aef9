#include "wire/flow/outbox.h"

#include <gtest/gtest.h>

#include "unit/scripted_transport.h"

namespace larch::wire {
namespace {

class OutboxTest : public testing::Test {
 protected:
  static constexpr uint32_t kBudget = 20'000;
  static constexpr ConnectionId kAgent{1};
  static constexpr ConnectionId kServer{5000};

  OutboxTest() {
    network.peers[kServer].role = Role::server;
    outbox.poll(now);
  }

  // Polls when the outbox asks.
  void run(Duration span) {
    const Instant end = now + span;
    for (Instant due = outbox.poll(now); due <= end; due = outbox.poll(now)) now = due;
    outbox.poll(now = end);
  }
  size_t sent_to(ConnectionId connection) { return network.sent[connection].size(); }
  size_t connections_reached() const { return network.sent.size(); }

  ScriptedTransport network;
  Outbox outbox{network, kBudget};
  Instant now{1h};
};

TEST_F(OutboxTest, WithoutABudgetNothingWaits) {
  outbox.set_budget(0);
  for (uint64_t agent = 1; agent <= 1000; ++agent) {
    for (const Patience patience :
         {Patience::unawaited, Patience::spread, Patience::renewal, Patience::notice})
      outbox.send(now, {agent}, Pong{}, patience);
    outbox.send_in_batch({agent}, Pong{});
    EXPECT_EQ(sent_to({agent}), 5);
  }
  EXPECT_EQ(outbox.poll(now), kNever);
}

TEST_F(OutboxTest, AMessageWaitsUntilTheEarliestDeadlineOfItsConnection) {
  outbox.send(now, kAgent, Recall{}, Patience::notice);
  outbox.send(now, kAgent, Pong{}, Patience::unawaited);
  run(9ms);
  EXPECT_EQ(sent_to(kAgent), 0);
  EXPECT_GT(outbox.backlog(kAgent), 0);
  run(1ms);
  EXPECT_EQ(sent_to(kAgent), 2);
  EXPECT_EQ(outbox.packets(), 1);
  EXPECT_EQ(outbox.poll(now), kNever);
}

TEST_F(OutboxTest, WhatMustLeaveTakesAlongWhatIsHeldInOrder) {
  outbox.send(now, kAgent, Recall{}, Patience::notice);
  outbox.send(kAgent, Reply{});
  outbox.send(now, kAgent, Pong{}, Patience::unawaited);
  ASSERT_EQ(sent_to(kAgent), 3);
  EXPECT_TRUE(std::holds_alternative<Recall>(network.sent[kAgent].front()));
  EXPECT_TRUE(std::holds_alternative<Pong>(network.sent[kAgent].back()));
  EXPECT_EQ(outbox.packets(), 1);
}

TEST_F(OutboxTest, NeitherAFullPacketNorAClosingConnectionWaits) {
  outbox.send(now, kAgent, Goodbye{std::string(20'000, 'x')}, Patience::notice);
  EXPECT_EQ(sent_to(kAgent), 1);
  outbox.send(now, {2}, Recall{}, Patience::notice);
  outbox.close({2});
  EXPECT_EQ(sent_to({2}), 1);
}

TEST_F(OutboxTest, BeyondTheBudgetAgentsTakeTurnsAndServersPass) {
  for (int millisecond = 0; millisecond < 200; ++millisecond, run(1ms)) {
    for (uint64_t agent = 1; agent <= 200; ++agent) outbox.send({agent}, Reply{});
    outbox.send(kServer, RaftFrame{});
    EXPECT_EQ(sent_to(kServer), millisecond + 1);
  }
  EXPECT_NEAR(static_cast<double>(outbox.packets()), kBudget / 5.0 + 200, 150);
  for (uint64_t agent = 1; agent <= 200; ++agent) EXPECT_GT(sent_to({agent}), 185);
  run(20ms);
  for (uint64_t agent = 1; agent <= 200; ++agent) EXPECT_EQ(sent_to({agent}), 200);
}

TEST_F(OutboxTest, ServersThatTakeTheWholeBudgetStarveNoAgent) {
  for (int turn = 0; turn < 1000; ++turn, run(10us)) outbox.send(kServer, RaftFrame{});
  outbox.send(kAgent, Reply{});
  EXPECT_EQ(sent_to(kAgent), 1);
}

TEST_F(OutboxTest, ALoneMessageOfABatchLeavesAtOnceAndAStreamOnceAMillisecond) {
  outbox.send_in_batch(kServer, RaftFrame{});
  outbox.poll(now);
  EXPECT_EQ(sent_to(kServer), 1);
  for (int step = 0; step < 100; ++step) {
    run(100us);
    outbox.send_in_batch(kServer, RaftFrame{});
  }
  run(1ms);
  EXPECT_EQ(sent_to(kServer), 101);
  EXPECT_EQ(outbox.packets(), 13);  // The first two together.
}

TEST_F(OutboxTest, TwoServersGetALoneBatchTogetherAndStreamsInTurn) {
  constexpr ConnectionId kOther{5001};
  const auto send_to_both = [&] {
    for (const ConnectionId server : {kServer, kOther}) outbox.send_in_batch(server, RaftFrame{});
    run(100us);
  };
  send_to_both();
  EXPECT_EQ(outbox.packets(), 2);
  for (size_t sent = 2; sent <= 200; ++sent) {
    send_to_both();
    EXPECT_GE(std::max(sent_to(kServer), sent_to(kOther)) + 10, sent);
    EXPECT_GE(std::min(sent_to(kServer), sent_to(kOther)) + 20, sent);
  }
  EXPECT_EQ(outbox.packets(), 22);
}

TEST_F(OutboxTest, SpreadMessagesTakeAFifthOfTheBudget) {
  for (uint64_t agent = 1; agent <= 1000; ++agent) outbox.send(now, {agent}, Recall{}, Patience::spread);
  run(100ms);
  EXPECT_EQ(connections_reached(), kBudget / 10 / 5);
}

}  // namespace
}  // namespace larch::wire

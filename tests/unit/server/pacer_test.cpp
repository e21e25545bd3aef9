#include "server/leader/pacer.h"

#include <gtest/gtest.h>

#include "unit/scripted_transport.h"

namespace larch::server {
namespace {

class Pacing : public testing::Test {
 protected:
  Pacing() { pacer.set_commit_time(10ms); }

  // Sends another agent replies at this rate for a second.
  void load(int rate) {
    for (int i = 0; i < rate; ++i) {
      now += Duration(1s) / rate;
      pacer.send_reply(now, {{2}}, wire::Reply{});
      pacer.poll(now);
    }
  }
  void reply_after(Duration delay, uint64_t number) {
    now += delay;
    pacer.poll(now);
    pacer.send_reply(now, {agent}, wire::Reply{.number = {number}});
  }
  size_t sent() { return transport.sent[agent].size(); }

  ScriptedTransport transport;
  const Options options{};
  Pacer pacer{transport, options};
  const wire::ConnectionId agent{1};
  Instant now{1h};
};

TEST_F(Pacing, NothingWaitsAtAnOrdinaryLoad) {
  load(10'000);
  reply_after(1us, 1);
  reply_after(1us, 2);
  EXPECT_EQ(sent(), 2);
}

TEST_F(Pacing, UnderLoadRepliesShareAPacketAndWaitNoLongerThanTheGap) {
  load(50'000);
  reply_after(1us, 1);
  reply_after(1ms, 2);
  reply_after(1ms, 3);
  EXPECT_EQ(sent(), 1);
  const Instant gap_ends = now - 2ms + options.longest_reply_gap;
  EXPECT_LE(pacer.poll(now), gap_ends);
  pacer.poll(gap_ends);
  EXPECT_EQ(sent(), 3);
}

TEST_F(Pacing, OnAQuickNetworkTheGapIsShort) {
  pacer.set_commit_time(200us);
  load(50'000);
  reply_after(1us, 1);
  reply_after(1ms, 2);
  EXPECT_EQ(sent(), 2);
}

TEST_F(Pacing, WhatCanWaitLeavesWithTheNextMessageOrWhenItIsDue) {
  pacer.send_by(now + 10ms, {agent}, wire::HeartbeatReply{});
  EXPECT_EQ(pacer.poll(now), now + 10ms);
  EXPECT_EQ(sent(), 0);
  reply_after(1ms, 1);
  ASSERT_EQ(sent(), 2);
  EXPECT_TRUE(std::holds_alternative<wire::Reply>(transport.sent[agent].back()));

  pacer.send_by(now + 10ms, {agent}, wire::HeartbeatReply{});
  EXPECT_EQ(pacer.poll(now + 9ms), now + 10ms);
  EXPECT_EQ(sent(), 2);
  EXPECT_EQ(pacer.poll(now + 10ms), kNever);
  EXPECT_EQ(sent(), 3);
}

TEST_F(Pacing, ARecallNeitherWaitsNorOvertakesAReply) {
  load(50'000);
  reply_after(1us, 1);
  reply_after(1us, 2);
  pacer.send_at_once({agent}, wire::Recall{});
  ASSERT_EQ(sent(), 3);
  EXPECT_TRUE(std::holds_alternative<wire::Recall>(transport.sent[agent].back()));
}

}  // namespace
}  // namespace larch::server

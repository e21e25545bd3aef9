#include "server/coherence/range_leases.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

class Recalls : public testing::Test, wire::Transport {
 protected:
  Recalls() {
    leases.renew(reader, start + 500ms);
    leases.grant(reader, Span::subtree(Key::of("PAT", 7)));
  }

  bool may_write(Duration at, AttachmentId attachment, int patient) {
    return leases.clear_for_write(start + at, attachment, session,
                                  {Span::node(Key::of("PAT", patient, "name"))});
  }
  bool woken_by(Duration at) {
    leases.expire(start + at);
    return leases.take_woken() == std::vector{session};
  }

  std::vector<wire::Recall> sent;
  const Instant start{1h};
  const SessionId session{9};
  Options options;
  Counters counters;
  wire::Outbox outbox{*this};
  Attachments attachments{outbox, {1}};
  RangeLeases leases{attachments, options, counters};
  const AttachmentId reader = attachments.attach({{1}}, wire::Epoch{1});
  const AttachmentId writer = attachments.attach({{2}}, wire::Epoch{1});

 private:
  wire::ConnectionId dial(const std::string& /*address*/) override { return {}; }
  void send(wire::ConnectionId /*connection*/, const wire::Message& message) override {
    if (const auto* recall = std::get_if<wire::Recall>(&message)) sent.push_back(*recall);
  }
  size_t backlog(wire::ConnectionId /*connection*/) const override { return 0; }
  const wire::Peer* peer(wire::ConnectionId /*connection*/) const override { return nullptr; }
  bool is_congested(wire::ConnectionId /*connection*/) const override { return false; }
  std::optional<Duration> dial_trip(wire::ConnectionId /*connection*/) const override { return {}; }
  Instant last_progress(wire::ConnectionId /*connection*/) const override { return {}; }
  void close(wire::ConnectionId /*connection*/) override {}
};

TEST_F(Recalls, SpareOtherKeysAndTheWritersOwnAgent) {
  EXPECT_TRUE(may_write(0ms, writer, 8));
  EXPECT_TRUE(may_write(0ms, reader, 7));
  EXPECT_TRUE(sent.empty());
}

TEST_F(Recalls, HoldAWriteUntilTheAgentAnswers) {
  EXPECT_FALSE(may_write(0ms, writer, 7));
  ASSERT_EQ(sent.size(), 1);
  EXPECT_FALSE(woken_by(1ms));
  leases.on_recalled(reader, sent[0].tag);
  EXPECT_TRUE(woken_by(2ms));
  EXPECT_TRUE(may_write(2ms, writer, 7));
  EXPECT_EQ(leases.size(), 0);
}

TEST_F(Recalls, OfALostAgentDropItsRangesInRoundsAndHoldUpNoWriteMeanwhile) {
  options.ranges_recalled_at_once = 10;
  for (int patient = 100; patient < 124; ++patient)
    leases.grant(reader, Span::subtree(Key::of("PAT", patient)));
  attachments.detach(reader);
  leases.on_detached(start, reader, false);
  EXPECT_EQ(leases.expire(start + 500ms), start + 500ms);
  EXPECT_EQ(leases.size(), 15);
  EXPECT_TRUE(may_write(500ms, writer, 7));
  leases.expire(start + 500ms);
  EXPECT_EQ(leases.expire(start + 500ms), kNever);
  EXPECT_EQ(leases.size(), 0);
}

class Retiring : public Recalls {
 protected:
  // As the leader does, with agents that answer at once.
  void read_new_charts(AttachmentId agent, int count) {
    for (int read = 0; read < count; ++read) {
      ASSERT_TRUE(leases.has_room(agent));
      leases.grant(agent, Span::subtree(Key::of("PAT", ++last_chart)));
      while (leases.expire(start) == start) continue;
      for (const AttachmentId each : {reader, writer}) leases.on_recalled(each, {UINT64_MAX});
      Invariants rules;
      leases.check(rules);
      ASSERT_EQ(rules.broken(), "");
    }
  }

  int last_chart = 7;
};

TEST_F(Retiring, TakesTheOldestRangesOfAnIdleAgentUntilItHasNoMoreThanABusyOne) {
  options.max_ranges = 128;
  leases.renew(writer, start + 500ms);
  read_new_charts(reader, 110);
  EXPECT_TRUE(sent.empty());
  read_new_charts(writer, 1000);
  ASSERT_FALSE(sent.empty());
  EXPECT_EQ(sent[0].ranges.front(), wire::RangeId{1});
  EXPECT_GT(leases.size(), 115);
  EXPECT_TRUE(may_write(0ms, writer, 50));
  EXPECT_FALSE(may_write(0ms, writer, 60));
}

// After a transfer that failed, an agent has dropped all its ranges without a word.
TEST_F(Retiring, MakesRoomUnderAnAgentsOwnLimit) {
  options.max_ranges_per_agent = 64;
  read_new_charts(reader, 1000);
  EXPECT_GT(leases.size(), 55);
}

TEST_F(Retiring, NeedsNoAnswerFromAnAgentWhoseLeaseHasLapsed) {
  options.max_ranges = 64;
  for (int chart = 100; chart < 163; ++chart) leases.grant(reader, Span::subtree(Key::of("PAT", chart)));
  ASSERT_FALSE(leases.has_room(writer));
  leases.expire(start + 500ms);
  EXPECT_TRUE(leases.has_room(writer));
}

TEST_F(Retiring, StillHoldsAWriteUntilTheAgentHasLetGo) {
  options.max_ranges = 2;
  leases.grant(reader, Span::subtree(Key::of("PAT", 8)));
  leases.expire(start);
  ASSERT_EQ(sent.size(), 1);
  EXPECT_FALSE(may_write(0ms, writer, 7));
  EXPECT_EQ(sent.size(), 1);
  leases.on_recalled(reader, sent[0].tag);
  EXPECT_TRUE(woken_by(1ms));
}

TEST_F(Recalls, HoldASecondWriteTooWithoutAskingTwice) {
  EXPECT_FALSE(may_write(0ms, writer, 7));
  EXPECT_FALSE(may_write(1ms, writer, 7));
  EXPECT_EQ(sent.size(), 1);
}

TEST_F(Recalls, OfASilentAgentEndWithTheLeaseThatItHad) {
  EXPECT_FALSE(may_write(0ms, writer, 7));
  leases.renew(reader, start + 900ms);
  EXPECT_FALSE(woken_by(499ms));
  EXPECT_TRUE(woken_by(500ms));
  EXPECT_TRUE(may_write(500ms, writer, 7));
}

TEST_F(Recalls, OfALapsedLeaseHoldUpNoWriteAndGoAheadOfTheRenewal) {
  outbox.set_budget(20'000);
  EXPECT_TRUE(may_write(500ms, writer, 7));
  EXPECT_EQ(leases.size(), 0);
  outbox.poll(start + 1s);
  EXPECT_TRUE(sent.empty());
  attachments.send(reader, wire::HeartbeatReply{});
  ASSERT_EQ(sent.size(), 1);
  EXPECT_FALSE(sent[0].tag);
  EXPECT_EQ(sent[0].ranges.size(), 1);
}

TEST_F(Recalls, OfAWholeGlobalGoInRoundsAndMissNoRange) {
  options.ranges_recalled_at_once = 4;
  for (int patient = 10; patient < 30; ++patient)
    leases.grant(reader, Span::subtree(Key::of("PAT", patient)));
  size_t rounds = 0;
  while (!leases.clear_for_write(start, writer, session, {Span::subtree(Key::of("PAT"))})) {
    ASSERT_EQ(sent.size(), ++rounds);
    EXPECT_LE(sent.back().ranges.size(), 4);
    leases.on_recalled(reader, sent.back().tag);
    ASSERT_TRUE(woken_by(0ms));
  }
  EXPECT_EQ(leases.size(), 0);
}

TEST_F(Recalls, FromManyAgentsAreSpacedOutAndHoldUpNoOthers) {
  outbox.set_budget(20'000);
  for (uint64_t agent = 10; agent < 310; ++agent) {
    const AttachmentId attachment = attachments.attach({{agent}}, wire::Epoch{1});
    leases.renew(attachment, start + 500ms);
    leases.grant(attachment, Span::subtree(Key::of("PAT", 8)));
  }
  outbox.poll(start);
  EXPECT_FALSE(may_write(0ms, writer, 8));
  EXPECT_EQ(sent.size(), options.agents_recalled_at_once);
  EXPECT_FALSE(may_write(0ms, writer, 7));
  outbox.poll(start + 10 * 250us);
  EXPECT_EQ(sent.size(), options.agents_recalled_at_once + 11);
  outbox.poll(start + 300 * 250us);
  EXPECT_EQ(sent.size(), 301);
}

TEST_F(Recalls, ThatWaitTheirTurnStillArriveBeforeARenewal) {
  outbox.set_budget(20'000);
  options.agents_recalled_at_once = 0;
  EXPECT_FALSE(may_write(0ms, writer, 7));
  EXPECT_TRUE(sent.empty());
  attachments.send(reader, wire::HeartbeatReply{});
  EXPECT_EQ(sent.size(), 1);
}

TEST_F(Recalls, OutlastABrokenConnection) {
  attachments.detach(reader);
  leases.on_detached(start, reader, false);
  EXPECT_FALSE(may_write(1ms, writer, 7));
  EXPECT_FALSE(woken_by(499ms));
  EXPECT_TRUE(woken_by(500ms));
  EXPECT_EQ(leases.size(), 0);
}

TEST_F(Recalls, AreNotNeededOnceTheAgentHasGivenUpItsRanges) {
  attachments.detach(reader);
  leases.on_detached(start, reader, true);
  EXPECT_TRUE(may_write(1ms, writer, 7));
}

TEST_F(Recalls, EndWhenTheAgentOfABrokenConnectionGivesUpItsRangesLater) {
  constexpr wire::Epoch kEpoch{1ULL << 62};
  const AttachmentId attachment = attachments.attach({{3}}, kEpoch);
  leases.on_attached(attachment);
  leases.renew(attachment, start + 500ms);
  leases.grant(attachment, Span::subtree(Key::of("PAT", 8)));
  attachments.detach(attachment);
  leases.on_detached(start, attachment, false);
  EXPECT_FALSE(may_write(1ms, writer, 8));
  ASSERT_EQ(leases.attachment_of(kEpoch), attachment);
  leases.on_detached(start + 2ms, attachment, true);
  EXPECT_TRUE(woken_by(2ms));
  EXPECT_TRUE(may_write(2ms, writer, 8));
  EXPECT_FALSE(leases.attachment_of(kEpoch));
}

}  // namespace
}  // namespace larch::server

#include <gtest/gtest.h>

#include "unit/consensus/story.h"

namespace larch::consensus {
namespace {

TEST(Elections, ACrashIsOverWithin600Milliseconds) {
  Story story(3);
  for (int trial = 0; trial < 200; ++trial) {
    const uint64_t victim = story.leader();
    story.kill(victim);
    ASSERT_TRUE(story.run_until([&] { return story.leader() != 0; }, 600ms));
    story.start(victim);
    story.run(400ms + trial * 1ms);
  }
}

TEST(Elections, AServerThatWasCutOffDisturbsNobody) {
  Story story(3);
  const Term term = story.raft(1).term();
  story.isolate({3});
  story.run(5s);
  story.heal();
  story.run(1s);
  EXPECT_EQ(story.leader(), 1);
  EXPECT_EQ(story.raft(3).term(), term);
}

TEST(Elections, ALeaderThatHearsNobodyMakesWayForAnother) {
  Story story(3);
  story.drop = [](const Message& message) { return message.to.value == 1; };
  EXPECT_TRUE(story.run_until([&] { return story.leader() > 1; }, 1100ms));
}

TEST(Lease, NobodyIsElectedBeforeItEndsEvenIfAllWhoPromisedRestart) {
  Story story(3);
  story.isolate({3});
  story.run(2s);
  const Instant lease = story.raft(1).lease_until();
  ASSERT_GT(lease, story.now() + 150ms);
  story.restart(1);
  story.restart(2);
  story.heal();
  ASSERT_TRUE(story.run_until([&] { return story.leader() != 0; }));
  EXPECT_GT(story.now(), lease);
}

TEST(Lease, AfterAPauseOnlyNewPromisesGiveOne) {
  Story story(3);
  story.raft(1).propose(Payload("a"));
  story.step();
  story.raft(1).on_pause(story.now());
  story.drop = [](const Message& message) { return message.from == ServerId{1}; };
  for (int step = 0; step < 20; ++step, story.step()) ASSERT_EQ(story.raft(1).lease_until(), Instant::min());
  story.heal();
  EXPECT_TRUE(story.run_until([&] { return story.raft(1).lease_until() > story.now(); }, 200ms));
  EXPECT_EQ(story.leader(), 1);
}

TEST(Lease, OutlastsItsHoldersTerm) {
  Story story(3);
  story.isolate({3});
  story.run(2s);
  const Instant lease = story.raft(1).lease_until();
  story.isolate({2});
  story.in_flight = {Message{.from = {3}, .to = {1}, .term = story.raft(1).term() + 1, .body = VoteReply{}}};
  story.step();
  ASSERT_TRUE(story.run_until([&] { return story.leader() != 0; }));
  EXPECT_GT(story.now(), lease);
}

TEST(Lease, LastsWhileTheFollowersDisksAreSlow) {
  Story story(3);
  story.server(2).disk_stalled = story.server(3).disk_stalled = true;
  for (int turn = 0; turn < 50; ++turn) {
    story.raft(1).propose(Payload("a"));
    story.run(10ms);
    ASSERT_GT(story.raft(1).lease_until(), story.now());
  }
}

TEST(Transfer, TakesAFewRoundTrips) {
  Story story(5);
  story.raft(1).propose(Payload("a"));
  EXPECT_TRUE(story.run_until(
      [&] { return story.raft(1).transfer_leadership(story.now(), {4}) == Change::ok; }, 15ms));
  EXPECT_EQ(story.leader(), 4);
  EXPECT_TRUE(story.has(1, "a"));
}

TEST(Transfer, OneThatFailsLateEndsTheTermWithoutALease) {
  Story story(3);
  story.drop = [](const Message& message) { return std::holds_alternative<TakeOver>(message.body); };
  story.raft(1).transfer_leadership(story.now(), {2});
  story.run(100ms);
  EXPECT_EQ(story.raft(1).lease_until(), Instant::min());
  EXPECT_TRUE(story.run_until([&] { return !story.raft(1).is_leader(); }, 300ms));
}

TEST(Transfer, OneToADeadServerNeverBegins) {
  Story story(3);
  story.kill(2);
  story.run(1s);
  EXPECT_EQ(story.raft(1).transfer_leadership(story.now(), {2}), Change::pending);
  EXPECT_TRUE(story.write(1, "a"));
}

TEST(Transfer, OneToAServerWhoseDiskHangsNeverBegins) {
  Story story(3);
  story.server(2).disk_stalled = true;
  ASSERT_TRUE(story.write(1, "a"));
  story.run(6s);
  EXPECT_EQ(story.raft(1).transfer_leadership(story.now(), {2}), Change::pending);
  ASSERT_TRUE(story.raft(1).can_propose());
  EXPECT_TRUE(story.write(1, "b"));
  story.server(2).disk_stalled = false;
  EXPECT_TRUE(
      story.run_until([&] { return story.raft(1).transfer_leadership(story.now(), {2}) == Change::ok; }));
}

TEST(Transfer, AServerWhoseDiskHangsIsNoSuccessorHoweverMuchItHasApplied) {
  Story story(3);
  story.server(2).disk_stalled = true;
  ASSERT_TRUE(story.write(1, "a"));
  story.raft(2).set_applied(story.raft(1).commit_index());
  story.run(6s);
  EXPECT_EQ(story.raft(1).readiest_successor().value_or(Successor{}).id, ServerId{3});
}

TEST(Membership, ANewServerVotesOnlyOnceItHasCaughtUp) {
  Story story(3);
  EXPECT_EQ(story.raft(1).add_member({4}, "host4"), Change::pending);
  ASSERT_TRUE(story.write(1, "a"));
  story.run(2s);
  EXPECT_FALSE(story.raft(1).membership().is_voter({4}));
  story.start(4);
  ASSERT_TRUE(story.run_until([&] { return story.raft(1).add_member({4}, "host4") == Change::ok; }));
  EXPECT_TRUE(story.has(4, "a"));
  EXPECT_EQ(story.raft(4).membership().voters(), 4);
}

TEST(Membership, ALeaderThatRemovesItselfStepsDown) {
  Story story(3);
  story.raft(1).remove_member({1});
  ASSERT_TRUE(story.run_until([&] { return story.leader() > 1; }));
  ASSERT_TRUE(story.write(story.leader(), "a"));
  EXPECT_EQ(story.raft(story.leader()).remove_member({1}), Change::ok);
  EXPECT_EQ(story.raft(story.leader()).remove_member({2}), Change::refused);
}

TEST(Membership, ARemovalThatWouldLeaveNoLiveQuorumWaits) {
  Story story(3);
  story.kill(3);
  story.run(1s);
  EXPECT_EQ(story.raft(1).remove_member({2}), Change::pending);
  EXPECT_TRUE(story.write(1, "a"));
  EXPECT_EQ(story.raft(1).membership().voters(), 3);
}

}  // namespace
}  // namespace larch::consensus

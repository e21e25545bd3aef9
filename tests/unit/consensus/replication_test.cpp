#include <gtest/gtest.h>

#include "unit/consensus/story.h"

namespace larch::consensus {
namespace {

Options small_log() {
  return {.append_bytes = 300,
          .in_flight_bytes = 1000,
          .memory_bytes = 500,
          .retained_bytes = 5000,
          .held_bytes = 50'000};
}

void write_many(Story& story, int count, const std::string& prefix) {
  for (int i = 0; i < count; ++i) ASSERT_TRUE(story.write(1, prefix + std::to_string(i)));
}

TEST(Replication, ALoneProposalTakesOneRoundTripAndOneSync) {
  Story story(3);
  story.run(10ms);
  int messages = 0;
  story.drop = [&](const Message& /*message*/) { return ++messages == 0; };
  const Instant began = story.now();
  ASSERT_TRUE(story.write(1, "a"));
  EXPECT_EQ(story.now() - began, 4ms);  // The poll, the way out, the sync, the way back.
  story.run(20ms);
  EXPECT_EQ(messages, 4);
}

TEST(Replication, NothingCommitsUntilTwoDisksHaveSynced) {
  Story story(3);
  story.server(2).disk_stalled = story.server(3).disk_stalled = true;
  EXPECT_FALSE(story.write(1, "a"));
  story.server(3).disk_stalled = false;
  EXPECT_TRUE(story.run_until([&] { return story.has(1, "a"); }, 5ms));
}

TEST(Replication, TwoFollowersCommitWithoutTheLeadersDiskAndThenItStepsDown) {
  Story story(3);
  story.server(1).disk_stalled = true;
  EXPECT_TRUE(story.write(1, "a"));
  ASSERT_TRUE(story.run_until([&] { return story.leader() > 1; }, 1600ms));
  EXPECT_TRUE(story.write(story.leader(), "b"));
}

TEST(Replication, AStalledFollowerHarmsNobodyAndIsSentBoundedBytes) {
  Story story(3, small_log());
  const Term term = story.raft(1).term();
  story.server(3).disk_stalled = true;
  write_many(story, 300, "a");
  EXPECT_LT(story.raft(3).backlog_bytes(), 1000 + 300);
  story.server(3).disk_stalled = false;
  EXPECT_TRUE(story.run_until([&] { return story.has(3, "a299"); }));
  EXPECT_EQ(story.raft(1).term(), term);
  EXPECT_EQ(story.server(3).snapshots, 0);
}

TEST(Replication, NoMoreLogIsHeldForOthersThanTheDiskHasRoomFor) {
  Story story(3, small_log());
  story.raft(1).set_room_for_held_log(6000);
  story.server(3).disk_stalled = true;
  write_many(story, 200, std::string(100, 'a'));
  EXPECT_LT(story.server(1).folder.log.entries.size(), 70);
  story.server(3).disk_stalled = false;
  EXPECT_TRUE(story.run_until([&] { return story.has(3, std::string(100, 'a') + "199"); }));
}

TEST(Replication, ALaggingFollowerIsServedFromTheDisk) {
  Story story(3, small_log());
  story.kill(3);
  write_many(story, 40, "a");
  story.start(3);
  ASSERT_TRUE(story.run_until([&] { return story.has(3, "a39"); }));
  EXPECT_GT(story.server(1).loads, 0);
  EXPECT_EQ(story.server(3).folder.applied, story.server(1).folder.applied);
}

TEST(Replication, AStoreThatWentBackIsReplayedFromTheLog) {
  Story story(3);
  const Story::Folder earlier = story.server(2).folder;
  write_many(story, 10, "a");
  story.kill(2);
  story.server(2).folder.position = earlier.position;
  story.server(2).folder.applied = earlier.applied;
  story.start(2);
  ASSERT_TRUE(story.run_until([&] { return story.has(2, "a9"); }));
  EXPECT_EQ(story.server(2).folder.applied, story.server(1).folder.applied);
}

TEST(Replication, AStoreAheadOfTheLogIsKept) {
  Story story(3);
  story.server(1).disk_stalled = true;
  write_many(story, 5, "a");
  story.server(1).disk_stalled = false;
  story.restart(1);
  EXPECT_TRUE(story.raft(1).verified());
  ASSERT_TRUE(story.run_until([&] { return story.leader() != 0; }));
  ASSERT_TRUE(story.write(story.leader(), "b"));
  story.run(100ms);
  EXPECT_EQ(story.server(1).folder.applied, story.server(2).folder.applied);
}

TEST(Replication, ADeposedLeadersEntriesAreReplaced) {
  Story story(3);
  story.isolate({1});
  EXPECT_FALSE(story.write(1, "lost"));
  ASSERT_TRUE(story.write(story.leader(), "kept"));
  story.heal();
  ASSERT_TRUE(story.run_until([&] { return story.has(1, "kept"); }));
  EXPECT_FALSE(story.has(1, "lost"));
}

// Figure 8 of the Raft paper: a server with a later term's entry in that place could still be elected.
TEST(Replication, AnEarlierTermsEntryDoesNotCommitByBeingOnAMajority) {
  Story story(3, {.append_bytes = 1});
  story.isolate({1});
  story.raft(1).propose(Payload("a"));
  story.kill(2);
  story.kill(3);
  story.run(1s);
  story.start(2);
  story.drop = [](const Message& message) {
    const auto* append = std::get_if<Append>(&message.body);
    return append != nullptr && !append->entries.empty() && append->entries.front().term == message.term;
  };
  ASSERT_TRUE(story.run_until([&] { return story.leader() == 1; }));
  story.run(200ms);
  ASSERT_EQ(story.server(2).folder.log.entries.back().payload.view(), "a");
  EXPECT_FALSE(story.has(1, "a"));
  story.heal();
  EXPECT_TRUE(story.run_until([&] { return story.has(1, "a"); }));
}

TEST(Snapshots, OneSlowCopyIsEnoughBecauseTheLogIsHeld) {
  Story story(3, small_log());
  write_many(story, 200, "a");
  story.server(3).copying_stalled = true;
  story.reboot(3, Story::Folder{});
  ASSERT_TRUE(story.run_until([&] { return story.server(3).fetch.has_value(); }));
  write_many(story, 400, "b");
  story.server(3).copying_stalled = false;
  ASSERT_TRUE(story.run_until([&] { return story.has(3, "b399") && story.raft(3).verified(); }));
  EXPECT_EQ(story.server(3).snapshots, 1);
  EXPECT_LT(story.server(1).folder.log.entries.size(), 100);
}

TEST(Snapshots, AFollowerWhoseCopyPassesItsLogGoesOnThoughItsWindowWasFull) {
  Options options;
  options.in_flight_bytes = options.append_bytes = 500;
  Story story(3, options);
  story.server(3).disk_stalled = true;
  write_many(story, 50, "a");
  story.raft(3).set_store_flawed(true);
  ASSERT_TRUE(story.run_until([&] { return story.server(3).snapshots == 1; }));
  story.server(3).disk_stalled = false;
  ASSERT_TRUE(story.write(1, "after"));
  EXPECT_TRUE(story.run_until([&] { return story.has(3, "after"); }));
}

// Servers 1 and 2 go on without server 3, until they have dropped the log that it needs.
void force_and_leave_third_behind(Story& story) {
  story.in_flight.clear();
  story.heal();
  story.reboot(1);
  story.reboot(2, Story::Folder{});
  for (const uint64_t id : {1, 2}) story.raft(id).force({{{1}, {2}}, Term{2 * kForcedLeap}});
  ASSERT_TRUE(story.run_until([&] { return story.raft(1).is_leader(); }));
  ASSERT_TRUE(story.write(1, "forced"));
  story.run(11s);
}

// Server 3 ends up dead, with a write that server 1 lacks. That has `tail` entries which never committed.
void write_without_first(Story& story, int tail) {
  story.isolate({1});
  for (int i = 0; i < tail; ++i) story.raft(1).propose(Payload("tail"));
  ASSERT_TRUE(story.run_until([&] { return story.leader() > 1; }));
  ASSERT_TRUE(story.write(story.leader(), "lost"));
  story.run(100ms);
  story.kill(3);
}

void expect_third_to_part_and_rejoin_empty(Story& story) {
  story.start(3);
  ASSERT_TRUE(story.run_until([&] { return story.server(3).parting.has_value(); }));
  EXPECT_LT(story.server(3).parting->kept, story.raft(3).commit_index());
  story.run(1s);
  EXPECT_EQ(story.server(3).snapshots, 0);
  EXPECT_TRUE(story.has(3, "lost"));
  story.reboot(3, Story::Folder{});
  EXPECT_TRUE(story.run_until([&] { return story.has(3, "forced") && story.raft(3).verified(); }));
  EXPECT_FALSE(story.server(3).contradicted);
}

TEST(Snapshots, NoneReplacesAStoreThatAForcingPassedBy) {
  Story story(3, small_log());
  write_without_first(story, 0);
  force_and_leave_third_behind(story);
  write_many(story, 200, "a");
  expect_third_to_part_and_rejoin_empty(story);
}

TEST(Snapshots, NoneReplacesAStoreFromALaterTerm) {
  Story story(3, small_log());
  write_without_first(story, 200);
  force_and_leave_third_behind(story);
  expect_third_to_part_and_rejoin_empty(story);
}

TEST(Snapshots, AServerThatOnlyLaggedThroughAForcingCatchesUpWhileTheLogShowsThat) {
  for (const int missed : {0, 200}) {
    Story story(3, small_log());
    write_many(story, 5, "a");
    story.kill(3);
    write_many(story, missed, "b");
    force_and_leave_third_behind(story);
    story.start(3);
    EXPECT_TRUE(story.run_until([&] { return story.has(3, "forced") && story.raft(3).verified(); }));
    EXPECT_EQ(story.server(3).snapshots, missed == 0 ? 0 : 1);
    EXPECT_FALSE(story.server(3).contradicted);
  }
}

TEST(Snapshots, TheHeldLogIsBounded) {
  Story story(3, small_log());
  story.server(3).disk_stalled = true;
  write_many(story, 1500, "a");
  EXPECT_LT(story.server(1).folder.log.entries.size(), 50'000 / 64);
  story.server(3).disk_stalled = false;
  EXPECT_TRUE(story.run_until([&] { return story.has(3, "a1499"); }));
}

}  // namespace
}  // namespace larch::consensus

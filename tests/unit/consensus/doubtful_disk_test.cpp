#include <gmock/gmock.h>

#include "unit/consensus/story.h"

namespace larch::consensus {
namespace {

using testing::HasSubstr;

std::string advice(Story& story, uint64_t id) { return story.raft(id).report(story.now()).advice; }

// Leaves "a" on servers 1 and 2 only, and returns server 2's disk from before.
Story::Folder write_without_third(Story& story) {
  Story::Folder old = story.server(2).folder;
  story.isolate({3});
  EXPECT_TRUE(story.write(1, "a"));
  return old;
}

TEST(DoubtfulDisks, AWitnessVerifiesARestartedProcessAtOnce) {
  Story story(3);
  ASSERT_TRUE(story.write(1, "a"));
  story.kill(1);
  story.restart(2);
  EXPECT_TRUE(story.raft(2).verified());
  EXPECT_TRUE(elects(story));
}

TEST(DoubtfulDisks, AWitnessExposesAnOldDisk) {
  Story story(3);
  story.server(2).folder = write_without_third(story);
  story.restart(2);
  EXPECT_FALSE(story.raft(2).verified());
}

TEST(DoubtfulDisks, AnOldDiskCannotHelpElectALeaderThatLacksAWrite) {
  Story story(3);
  story.reboot(2, write_without_third(story));
  story.kill(1);
  story.heal();
  EXPECT_FALSE(elects(story));
  EXPECT_THAT(advice(story, 3), HasSubstr("an election needs all of them"));
  story.start(1);
  ASSERT_TRUE(elects(story));
  EXPECT_TRUE(
      story.run_until([&] { return story.has(2, "a") && story.has(3, "a") && story.raft(2).verified(); }));
}

TEST(DoubtfulDisks, AnUnverifiedAcknowledgementDoesNotCount) {
  Story story(3);
  story.kill(3);
  story.reboot(2);
  story.raft(1).propose(Payload("a"));
  story.run(100ms);
  EXPECT_FALSE(story.write(1, "b"));
  EXPECT_FALSE(story.has(1, "a"));
  EXPECT_FALSE(story.raft(1).is_leader());
}

TEST(DoubtfulDisks, AnEmptyServerCatchesUpAndThenCounts) {
  Story story(3);
  ASSERT_TRUE(story.write(1, "a"));
  story.reboot(2, Story::Folder{});
  ASSERT_TRUE(story.run_until([&] { return story.raft(2).verified(); }, 200ms));
  story.kill(3);
  EXPECT_TRUE(story.write(1, "b"));
  EXPECT_TRUE(story.has(2, "a"));
}

// These two are the first histories of journal/bugs/k21-commits-wait-for-a-rebuild.md.
TEST(DoubtfulDisks, AnEmptyServerHelpsNoDeposedLeaderToCommit) {
  Story story(3);
  story.isolate({1});
  ASSERT_TRUE(story.run_until([&] { return story.leader() > 1; }));
  const uint64_t heir = story.leader();
  const uint64_t emptied = heir == 2 ? 3 : 2;
  ASSERT_TRUE(story.write(heir, "a"));
  story.reboot(emptied, Story::Folder{});
  story.isolate({heir});
  story.run(5s);
  EXPECT_FALSE(story.write(1, "b"));
  story.heal();
  EXPECT_TRUE(story.run_until([&] { return story.has(1, "a") && story.has(emptied, "a"); }));
}

TEST(DoubtfulDisks, NoWriteCommitsWhileOnlyTheLeaderHasAStoreThatItCouldApplyTo) {
  Story story(3, {.hold_grace = 100ms, .suspension = 1s, .retained_bytes = 0});
  story.kill(3);
  ASSERT_TRUE(story.run_until([&] { return story.raft(1).membership().is_steady; }));
  ASSERT_TRUE(story.write(1, "a"));
  story.run(1s);
  story.server(2).copying_stalled = true;
  story.reboot(2, Story::Folder{});
  story.run(2s);
  ASSERT_TRUE(story.server(2).fetch && story.raft(1).can_propose());
  EXPECT_FALSE(story.write(1, "b"));
  story.server(2).copying_stalled = false;
  EXPECT_TRUE(story.run_until([&] { return story.has(1, "b") && story.has(2, "b"); }));
}

TEST(DoubtfulDisks, AfterAPowerCutEverywhereAllServersElectTogether) {
  Story story(5);
  ASSERT_TRUE(story.write(1, "a"));
  for (uint64_t id = 1; id <= 5; ++id) story.reboot(id);
  ASSERT_TRUE(elects(story));
  ASSERT_TRUE(story.write(story.leader(), "b"));
  story.run(100ms);
  for (uint64_t id = 1; id <= 5; ++id) EXPECT_TRUE(story.raft(id).verified() && story.has(id, "a"));
}

TEST(DoubtfulDisks, AMajorityOfEmptyDisksWaitsForTheOperator) {
  Story story(3);
  story.reboot(1, Story::Folder{});
  story.reboot(2, Story::Folder{});
  EXPECT_FALSE(elects(story));
  story.restart(1);  // Its folder is no longer empty, but it must remember that it was.
  EXPECT_FALSE(elects(story));
  EXPECT_THAT(advice(story, 3), HasSubstr("Servers 1, 2 have lost data"));
  for (const uint64_t id : {1, 2, 3}) story.raft(id).force({{{1}, {2}, {3}}, Term{1000}});
  ASSERT_TRUE(elects(story));
  EXPECT_TRUE(story.write(3, "a"));
}

TEST(DoubtfulDisks, EmptyFoldersNeverFormACluster) {
  Story story(3);
  for (uint64_t id = 1; id <= 3; ++id) story.reboot(id, Story::Folder{});
  story.in_flight.clear();
  EXPECT_FALSE(elects(story));
}

TEST(DoubtfulDisks, ACrashWhileCuttingTheLogDoesNotCondemnTheDisk) {
  Story story(3);
  story.isolate({1});
  EXPECT_FALSE(story.write(1, "lost"));
  Story::Folder crashed = story.server(1).folder;  // Its store has flushed nothing since.
  story.heal();
  auto& writes = story.server(1).writes;
  ASSERT_TRUE(story.run_until([&] { return !writes.empty() && !writes.front().entries.empty(); }));
  crashed.log = story.server(1).folder.log;
  crashed.log.write(writes.front());  // Synced, but the witness is not yet updated.
  story.server(1).folder = crashed;
  story.restart(1);
  EXPECT_TRUE(story.raft(1).verified());
}

// Found by the simulator. Servers 1 and 2 are all the voters that server 1 knows of, but not all there are.
TEST(DoubtfulDisks, ARemovalThatNeverCommittedDoesNotShrinkTheUnanimousElection) {
  Story story(3);
  story.isolate({1});
  story.raft(1).remove_member({3});
  ASSERT_EQ(story.raft(1).membership().voters(), 2);
  ASSERT_TRUE(story.run_until([&] { return story.leader() > 1; }));
  ASSERT_TRUE(story.write(story.leader(), "a"));
  story.isolate({3});
  story.reboot(2, Story::Folder{});
  story.run(1s);
  EXPECT_FALSE(elects(story));
  story.heal();
  EXPECT_TRUE(story.run_until([&] { return story.has(1, "a") && story.has(2, "a"); }));
}

TEST(DoubtfulDisks, APromotionThatTheCandidateMissedDoesNotShrinkItEither) {
  Story story(2);
  story.raft(1).add_member({3}, "host3");
  story.start(3);
  story.drop = [&](const Message& message) {
    return message.to.value == 2 && story.raft(1).membership().is_voter({3});
  };
  ASSERT_TRUE(story.run_until([&] { return story.raft(1).add_member({3}, "host3") == Change::ok; }));
  ASSERT_EQ(story.raft(2).membership().voters(), 2);
  ASSERT_TRUE(story.write(1, "a"));
  story.isolate({3});
  story.in_flight.clear();
  story.reboot(1, Story::Folder{});
  EXPECT_FALSE(elects(story));
  story.heal();
  EXPECT_TRUE(story.run_until([&] { return story.has(1, "a") && story.has(2, "a"); }));
}

TEST(DoubtfulDisks, AServerWhoseRemovalIsDoneIsNotNeededAfterAPowerCut) {
  Story story(3);
  story.kill(3);
  ASSERT_TRUE(story.run_until([&] { return story.raft(1).remove_member({3}) == Change::ok; }));
  for (const uint64_t id : {1, 2}) story.reboot(id, Story::Folder{story.server(id).folder.log});
  EXPECT_TRUE(elects(story));
}

// Server 2 votes for server 1, and then wins the next term with server 3's vote. Server 3 forgets that, and
// gets server 1's request late. Its vote would make the older election unanimous, and verify both.
TEST(DoubtfulDisks, AForgottenVoteCannotCompleteAnOlderElection) {
  Story story(3);
  const Story::Folder old = story.server(3).folder;
  std::vector<Message> late;
  story.reboot(1);
  story.drop = [&](const Message& message) {
    const auto* request = std::get_if<VoteRequest>(&message.body);
    if (request == nullptr) return false;
    if (request->ballot == Ballot::poll || message.to.value != 3) return message.from.value != 1;
    late.push_back(message);
    return true;
  };
  ASSERT_TRUE(story.run_until([&] { return !late.empty(); }));
  story.run(5ms);
  story.drop = [](const Message& message) {
    const bool rival = message.from.value == 3 && std::holds_alternative<VoteRequest>(message.body);
    return rival || message.from.value == 1 || message.to.value == 1;
  };
  ASSERT_TRUE(story.run_until([&] { return story.leader() == 2; }));

  story.isolate({2});
  story.in_flight.clear();
  story.reboot(3, old);
  EXPECT_FALSE(story.run_until([&] {
    story.in_flight.push_back(late.front());
    return story.raft(1).is_leader();
  }));
}

}  // namespace
}  // namespace larch::consensus

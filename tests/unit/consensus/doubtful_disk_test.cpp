#include <gmock/gmock.h>

#include "unit/consensus/story.h"

namespace larch::consensus {
namespace {

using testing::HasSubstr;

bool elects(Story& story) {
  return story.run_until([&] { return story.leader() != 0; }, 5s);
}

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
  EXPECT_FALSE(story.write(1, "a"));
  EXPECT_FALSE(story.raft(1).is_leader());
}

TEST(DoubtfulDisks, AnEmptyServerCatchesUpAndThenCounts) {
  Story story(3);
  ASSERT_TRUE(story.write(1, "a"));
  story.reboot(2, Story::Folder{});
  ASSERT_TRUE(story.run_until([&] { return story.raft(2).verified(); }, 1200ms));
  story.kill(3);
  EXPECT_TRUE(story.write(1, "b"));
  EXPECT_TRUE(story.has(2, "a"));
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
  story.raft(1).force_verified();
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
  story.heal();
  auto& writes = story.server(1).writes;
  ASSERT_TRUE(story.run_until([&] { return !writes.empty() && !writes.front().entries.empty(); }));
  story.server(1).folder.log.write(writes.front());  // Synced, but the witness is not yet updated.
  story.restart(1);
  EXPECT_TRUE(story.raft(1).verified());
}

// Server 3 votes for server 2, forgets it, and is verified by the old leader. If that vote still counted,
// server 2 would win with a second, late one, and two quorums would work at once.
TEST(DoubtfulDisks, AForgottenVoteCannotElectAnybodyAfterVerification) {
  Story story(5);
  const Story::Folder old = story.server(3).folder;
  std::optional<Message> late_request;
  story.drop = [&](const Message& message) {
    const auto* request = std::get_if<VoteRequest>(&message.body);
    if (request == nullptr) return message.from.value == 1 && message.to.value < 5;
    const bool real = request->ballot == Ballot::election;
    if (real && message.to.value == 4) late_request = message;
    return message.from.value != 2 || (real && message.to.value != 3) || (!real && late_request);
  };
  // Server 4 is in on the poll and then hears the leader again, just before the leader would step down.
  ASSERT_TRUE(story.run_until([&] { return late_request.has_value(); }, 440ms));
  story.isolate({2, 3});
  story.run(5ms);
  story.reboot(3, old);
  story.isolate({2});
  ASSERT_TRUE(story.run_until([&] { return story.raft(3).verified(); }));
  ASSERT_TRUE(story.raft(1).is_leader());

  story.drop = [](const Message& message) {
    return (message.from.value == 2 || message.from.value == 4) !=
               (message.to.value == 2 || message.to.value == 4) ||
           std::holds_alternative<VoteRequest>(message.body);
  };
  story.run(500ms);
  story.in_flight.push_back(late_request.value_or(Message{}));
  story.run(10ms);
  ASSERT_EQ(story.server(4).folder.log.hard_state.vote, ServerId{2});
  EXPECT_FALSE(story.raft(2).is_leader());
  EXPECT_TRUE(story.write(1, "a"));
}

}  // namespace
}  // namespace larch::consensus

#include <gmock/gmock.h>

#include "unit/consensus/story.h"

namespace larch::consensus {
namespace {

// Another machine takes the server's address, with this folder. Returns the first, whose process still runs.
Story::Server replace(Story& story, uint64_t id, Story::Folder folder = {}) {
  Story::Server old = std::exchange(story.server(id), {.folder = std::move(folder)});
  story.start(id);
  return old;
}

// Leaves "a" only on server 1 and on the new server 3, and returns the old.
Story::Server write_with_new_third(Story& story, Story::Folder folder = {}) {
  Story::Server old = replace(story, 3, std::move(folder));
  EXPECT_TRUE(story.run_until([&] { return story.raft(3).verified(); }));
  story.isolate({2});
  EXPECT_TRUE(story.write(1, "a"));
  return old;
}

void expect_a_wait_for_the_first(Story& story) {
  story.in_flight.clear();
  story.heal();
  EXPECT_FALSE(elects(story));
  story.start(1);
  EXPECT_TRUE(
      story.run_until([&] { return story.has(2, "a") && story.has(3, "a") && story.raft(3).verified(); }));
}

TEST(Admission, AProcessThatWasReplacedCannotHelpElect) {
  Story story(3);
  story.server(3) = write_with_new_third(story);
  story.kill(1);
  expect_a_wait_for_the_first(story);
}

TEST(Admission, NorCanItOnceItsAddressIsBackFromACloneAndAllHaveRestarted) {
  Story story(3);
  story.server(3) = write_with_new_third(story, story.server(3).folder);
  story.kill(1);
  story.restart(2);
  story.restart(3);
  expect_a_wait_for_the_first(story);
}

TEST(Admission, NorAfterAPowerCutThatSparedOnlyIt) {
  Story story(3);
  Story::Server old = replace(story, 3);
  ASSERT_TRUE(story.run_until([&] { return story.raft(3).verified(); }));
  story.run(10ms);
  // The election counts the first process, and nobody there remembers the second.
  Story::Server second = std::exchange(story.server(3), std::move(old));
  story.reboot(1);
  story.reboot(2);
  ASSERT_TRUE(elects(story));
  story.run(100ms);
  story.isolate({2});
  ASSERT_TRUE(story.run_until([&] { return story.write(story.leader(), "a"); }));
  story.server(3) = std::move(second);
  story.kill(1);
  expect_a_wait_for_the_first(story);
}

TEST(Admission, ItsAcknowledgementsDoNotCountUntilItIsAdmittedAgain) {
  Story story(3);
  story.server(3) = write_with_new_third(story);
  story.raft(1).propose(Payload("b"));
  story.run(1s);
  EXPECT_FALSE(story.has(1, "b"));
  story.heal();
  ASSERT_TRUE(story.run_until([&] { return story.has(3, "a") && story.raft(3).verified(); }));
  story.kill(2);
  EXPECT_TRUE(story.run_until([&] { return story.write(story.leader(), "c"); }));
}

TEST(Admission, ItCountsAsALostDiskInAUnanimousElection) {
  Story story(3);
  story.server(3) = write_with_new_third(story);
  story.reboot(1, Story::Folder{});
  story.in_flight.clear();
  story.heal();
  EXPECT_FALSE(elects(story));
  EXPECT_THAT(story.raft(2).report(story.now()).advice, testing::HasSubstr("Servers 1, 3 have lost data"));
}

// If two of four votes could vouch, only they would know of the bar, and one of them may forget it.
TEST(Admission, FiveServersOutlastAReplacedProcessAndALostDiskAfterALongSilence) {
  Story story(5);
  story.kill(4);
  story.isolate({5});
  story.run(Options{}.suspension + 5s);
  story.heal();
  story.run(5s);

  story.isolate({5});
  Story::Server old = replace(story, 3);
  story.run(5s);
  const bool was_acknowledged = story.leader() != 0 && story.write(story.leader(), "a");
  story.server(3) = std::move(old);
  story.reboot(2, Story::Folder{});
  story.in_flight.clear();
  story.isolate({1});
  story.run(10s);
  const bool goes_on = story.leader() != 0 && story.write(story.leader(), "b");
  EXPECT_FALSE(was_acknowledged && goes_on && !story.has(story.leader(), "a"));
  story.heal();
  story.start(4);
  EXPECT_TRUE(story.run_until([&] { return story.leader() != 0 && story.write(story.leader(), "c"); }));
}

TEST(Admission, OutlivesARestart) {
  Story story(3);
  write_with_new_third(story);
  story.kill(1);
  story.restart(2);
  story.restart(3);
  story.heal();
  EXPECT_TRUE(story.run_until([&] { return story.has(2, "a"); }));
}

TEST(Admission, AProcessThatCannotBeAdmittedDoesNotBarItsForerunner) {
  Story story(3);
  story.kill(2);
  story.run(1s);
  Story::Server old = replace(story, 3);
  story.run(2s);
  story.server(3) = std::move(old);
  ASSERT_TRUE(elects(story));
  EXPECT_TRUE(story.write(story.leader(), "a"));
}

TEST(Admission, AMemberThatIsAddedAgainNeedsANewOneEvenIfACrashLostTheRoll) {
  Story story(4);
  ASSERT_TRUE(story.run_until([&] { return story.raft(1).remove_member({4}) == Change::ok; }));
  story.run(100ms);
  story.kill(4);
  const std::optional<Witness> before = story.server(2).witness;
  story.isolate({1, 2});
  story.raft(1).add_member({4}, "host4");
  story.run(20ms);
  // Server 2 dies with the entry in its log, but not yet in its witness.
  story.kill(1);
  story.server(2).witness = before;
  story.restart(2);
  story.in_flight.clear();
  story.heal();
  ASSERT_TRUE(story.run_until([&] { return story.leader() == 2; }));
  story.start(4);
  ASSERT_TRUE(story.run_until([&] { return story.raft(4).membership().is_voter({4}); }));

  story.isolate({1, 4});
  story.start(1);
  story.run(1s);
  EXPECT_TRUE(story.raft(4).verified());
}

TEST(Roll, ForgetsOnlyTheOldestOfThoseThatAreNoMembers) {
  const Membership membership{{{{1}, "host1"}}};
  Roll roll;
  for (uint64_t id = 1; id <= Roll::kMostLines + 1; ++id)
    roll = roll.joined_with({.lines = {{{id}, {Term{2}, Index{id}}}}}, membership);
  EXPECT_EQ(roll.lines.size(), Roll::kMostLines);
  EXPECT_FALSE(roll.admits({1}, {}));
  EXPECT_TRUE(roll.admits({2}, {}));
  EXPECT_FALSE(roll.admits({3}, {}));
}

// Server 1 is down with "lost", server 2 has lost its disk, and server 3 had missed these many elections.
void force_without_first(Story& story, int elections) {
  story.kill(3);
  for (int i = 0; i < elections; ++i) {
    story.restart(1);
    story.drop = [](const Message& message) {
      return std::holds_alternative<VoteRequest>(message.body) && message.from.value != 1;
    };
    ASSERT_TRUE(elects(story));
    story.run(100ms);
  }
  story.heal();
  ASSERT_TRUE(story.write(1, "lost"));
  story.run(100ms);
  story.kill(1);
  story.in_flight.clear();
  story.reboot(2, Story::Folder{});
  story.reboot(3);
  ASSERT_FALSE(elects(story));
  for (const uint64_t id : {2, 3}) story.raft(id).force({{{2}, {3}}, Term{1000}});
  ASSERT_TRUE(elects(story));
  for (const char* text : {"a", "b", "c", "d", "e"}) ASSERT_TRUE(story.write(3, text));
}

TEST(Forcing, AServerThatReturnsWithLostWritesStopsWhateverItsTerm) {
  for (const int elections : {0, 1, 3}) {
    Story story(3);
    force_without_first(story, elections);
    story.start(1);
    EXPECT_TRUE(story.run_until([&] { return story.server(1).contradicted; })) << elections;
    story.run(2s);
    EXPECT_FALSE(story.server(2).contradicted || story.server(3).contradicted) << elections;
    EXPECT_TRUE(story.write(3, "f")) << elections;
  }
}

TEST(Forcing, ARemovedServerThatStillRunsGainsNothing) {
  Story story(4);
  story.isolate({2});
  const Story::Folder old = story.server(2).folder;
  ASSERT_TRUE(story.write(1, "a"));
  story.run(100ms);
  story.isolate({4});
  ASSERT_TRUE(story.run_until([&] { return story.raft(1).remove_member({4}) == Change::ok; }));
  ASSERT_TRUE(story.write(1, "b"));
  story.run(100ms);
  // Servers 1 and 2 would both vote for server 4, which lacks "b".
  story.reboot(1, old);
  story.reboot(2, old);
  story.reboot(3);
  story.isolate({3});
  for (const uint64_t id : {1, 2, 3}) story.raft(id).force({{{1}, {2}, {3}}, Term{1000}});
  EXPECT_FALSE(elects(story));
  story.heal();
  EXPECT_TRUE(story.run_until([&] { return story.has(1, "b") && story.has(2, "b"); }));
}

TEST(Forcing, RecoversTheDepositsOfAKeeperWithTheShortestLog) {
  Story story(5);
  story.raft(1).want_escrow(true);
  story.run(10ms);
  const Escrow escrow = story.raft(1).escrow();
  const uint64_t keeper = escrow.keepers.at(0).value;
  ASSERT_TRUE(story.raft(keeper).deposit(escrow.id, {{1}, {1}, Payload("kept")}));
  story.isolate({keeper});
  ASSERT_TRUE(story.write(1, "a"));
  story.kill(1);
  for (uint64_t id = 2; id <= 5; ++id) {
    story.reboot(id);
    story.raft(id).set_recovery({[](const auto& deposits) { return deposits.at(0).input; }});
    story.raft(id).force({{{2}, {3}, {4}, {5}}, Term{1000}});
  }
  EXPECT_FALSE(elects(story));
  story.heal();
  EXPECT_TRUE(story.run_until([&] { return story.has(keeper, "a") && story.has(keeper, "kept"); }));
}

TEST(Forcing, EndsOnceThereIsALeader) {
  Story story(3);
  story.raft(2).force({{{2}, {3}}, Term{1000}});
  story.kill(1);
  story.reboot(3);
  story.raft(3).force({{{2}, {3}}, Term{1000}});
  EXPECT_FALSE(elects(story));
}

// Server 1 is down, and server 3 leads by force, but has yet to reach the empty server 2 with any entry.
void force_and_stall(Story& story) {
  ASSERT_TRUE(story.write(1, "chart"));
  story.run(100ms);
  story.kill(1);
  story.reboot(2, Story::Folder{});
  story.reboot(3);
  story.drop = [](const Message& message) { return std::holds_alternative<Append>(message.body); };
  for (const uint64_t id : {2, 3}) story.raft(id).force({{{2}, {3}}, Term{1000}});
  ASSERT_TRUE(elects(story));
  story.run(20ms);
}

TEST(Forcing, OutlastsACutOrARestartOfItsLeaderUntilAQuorumIsVerified) {
  for (const uint64_t restarted : {0, 3}) {
    Story story(3);
    force_and_stall(story);
    story.isolate({3});
    if (restarted != 0) story.restart(restarted);
    story.run(2s);
    story.heal();
    EXPECT_TRUE(story.run_until([&] { return story.has(2, "chart"); })) << restarted;
  }
}

TEST(Forcing, OutlastsARestartOfTheServerThatCatchesUp) {
  Story story(3);
  force_and_stall(story);
  story.isolate({3});
  story.restart(2);
  story.run(2s);
  story.heal();
  EXPECT_TRUE(story.run_until([&] { return story.has(2, "chart"); }));
}

TEST(Forcing, EndsForGoodWithARestartOnAnotherDisk) {
  Story story(3);
  const Story::Folder old = story.server(2).folder;
  force_and_stall(story);
  story.isolate({3});
  story.in_flight.clear();
  const Story::Folder forced = story.server(2).folder;
  for (const Story::Folder& folder : {old, Story::Folder{}, forced}) {
    story.server(2).folder = folder;
    story.restart(2);
    story.run(2s);
    story.heal();
    EXPECT_FALSE(elects(story));
  }
}

// Server 2 keeps its machine throughout, and at last gets back the very disk that was forced first.
TEST(Forcing, DoesNotComeBackWithACopyOfTheDiskThatCaughtUp) {
  Story story(3);
  force_and_stall(story);
  story.isolate({3});
  story.in_flight.clear();
  const Story::Folder forced = story.server(2).folder;
  story.restart(2);
  story.start(1);
  story.run(2s);
  for (const uint64_t id : {1, 2}) story.raft(id).force({{{1}, {2}}, Term{2000}});
  ASSERT_TRUE(story.run_until([&] { return story.has(2, "chart"); }));
  ASSERT_TRUE(story.write(1, "allergy"));

  story.kill(1);
  story.in_flight.clear();
  story.server(2).folder = forced;
  story.restart(2);
  story.heal();
  ASSERT_FALSE(elects(story));
  story.start(1);
  EXPECT_TRUE(story.run_until([&] { return story.has(2, "allergy") && story.has(3, "allergy"); }));
}

TEST(Forcing, ThatWasLeftUnfinishedCannotUndoALaterOne) {
  for (const bool is_restarted : {false, true}) {
    Story story(3);
    force_and_stall(story);
    story.heal();
    story.isolate({3});
    story.in_flight.clear();
    story.reboot(2, Story::Folder{});
    story.start(1);
    story.run(2s);
    for (const uint64_t id : {1, 2}) story.raft(id).force({{{1}, {2}}, Term{2000}});
    ASSERT_TRUE(story.run_until([&] { return story.has(2, "chart"); }));
    ASSERT_TRUE(story.write(1, "allergy"));
    story.run(100ms);

    story.kill(1);
    story.in_flight.clear();
    story.reboot(2, Story::Folder{});
    if (is_restarted) story.restart(3);
    story.heal();
    ASSERT_FALSE(elects(story)) << is_restarted;
    story.start(1);
    EXPECT_TRUE(story.run_until([&] { return story.has(2, "allergy") && story.has(3, "allergy"); }));
  }
}

TEST(Forcing, DoesNotComeBackWithAnOldDiskOfItsLeader) {
  Story story(3);
  force_and_stall(story);
  const Story::Folder old = story.server(3).folder;
  // Server 2 hears of nothing after the forced leader's first entry, so it still holds the forcing.
  story.drop = [](const Message& message) { return message.to.value == 2 && !message.forced; };
  ASSERT_TRUE(story.run_until([&] { return story.raft(3).commit_index() == story.raft(3).last_index(); }));
  story.reboot(3, old);
  story.heal();
  EXPECT_FALSE(elects(story));
}

TEST(Forcing, EndsWithTheFirstCommit) {
  Story story(3);
  force_and_stall(story);
  story.heal();
  ASSERT_TRUE(story.write(3, "after"));
  story.run(100ms);
  story.restart(3);
  story.reboot(2, Story::Folder{});
  story.raft(2).force({{{2}, {3}}, Term{1000}});  // So only server 3's forgetting stands in the way.
  EXPECT_FALSE(elects(story));
}

TEST(Removal, WaitsIfAFollowerWhoseDiskHangsWouldBeNeeded) {
  Story story(3);
  for (const Duration stall : {20s, 6s}) {  // The first must not make the second seem usual.
    story.server(2).disk_stalled = false;
    story.run(100ms);
    story.server(2).disk_stalled = true;
    ASSERT_TRUE(story.write(1, std::to_string(stall.count())));
    story.run(stall);
  }
  EXPECT_EQ(story.raft(1).remove_member({3}), Change::pending);
  EXPECT_TRUE(story.write(1, "after"));
  story.server(2).disk_stalled = false;
  EXPECT_TRUE(story.run_until([&] { return story.raft(1).remove_member({3}) == Change::ok; }));
}

// Servers 1 and 2 vote, and server 4 is being added.
void add_to_two_voters(Story& story) {
  ASSERT_TRUE(story.run_until([&] { return story.raft(1).remove_member({3}) == Change::ok; }));
  story.kill(3);
  story.raft(1).add_member({4}, "host4");
  ASSERT_TRUE(story.write(1, "chart"));
}

TEST(Promotion, TwoVotersSurviveALostDiskWhileAThirdIsBeingAdded) {
  Story story(3);
  add_to_two_voters(story);
  story.kill(2);
  story.run(3s);
  story.reboot(2, Story::Folder{});
  story.start(4);
  EXPECT_TRUE(story.run_until([&] { return story.has(2, "chart"); }, 30s));
}

TEST(Promotion, WaitsUntilACrashWouldNotLeaveTheLearnerEmpty) {
  Story story(3);
  add_to_two_voters(story);
  story.start(4);
  story.server(4).disk_stalled = true;
  story.run(500ms);
  ASSERT_TRUE(story.raft(4).verified());
  story.restart(4);
  story.server(4).disk_stalled = false;
  story.reboot(2, Story::Folder{});
  EXPECT_TRUE(story.run_until([&] { return story.has(2, "chart"); }));
}

TEST(Promotion, AVoterThatMayHaveMissedItDoesNotLeadTwoEmptyServers) {
  Story story(3);
  add_to_two_voters(story);
  story.drop = [&](const Message& message) {
    return message.to.value == 2 && story.raft(1).membership().is_voter({4});
  };
  story.start(4);
  ASSERT_TRUE(story.run_until([&] { return story.raft(1).add_member({4}, "host4") == Change::ok; }));
  ASSERT_TRUE(story.write(1, "on 1 and 4"));
  ASSERT_FALSE(story.raft(2).membership().is_voter({4}));
  story.reboot(1, Story::Folder{});
  story.reboot(4, Story::Folder{});
  story.heal();
  EXPECT_FALSE(elects(story));
}

TEST(Removal, TwoOfFourDoNotLeadTwoEmptyServersThatMayHaveGoneOn) {
  Story story(4);
  story.isolate({2, 3});
  story.raft(1).remove_member({3});
  ASSERT_TRUE(story.write(1, "on 1 and 4"));
  story.reboot(1, Story::Folder{});
  story.reboot(4, Story::Folder{});
  story.heal();
  EXPECT_FALSE(elects(story));
}

// Both stories are the same until the snapshot, so the second's server 1 is the first's, put back.
void put_leader_back(Story& story, bool after_an_election) {
  Story snapshot(3);
  ASSERT_TRUE(story.write(1, "acknowledged"));
  story.run(after_an_election ? 100ms : 0ms);
  story.kill(1);
  story.in_flight.clear();
  if (after_an_election) {
    ASSERT_TRUE(elects(story));
  }
  story.server(1) = std::move(snapshot.server(1));
  story.raft(1).propose(Payload("in its place"));
}

TEST(SnapshotOfMemory, ALeaderThatReusedAnIndexStopsRatherThanKeepItsOwnEntry) {
  Story story(3);
  put_leader_back(story, /*after_an_election=*/true);
  EXPECT_TRUE(story.run_until([&] { return story.server(1).contradicted; }));
  EXPECT_FALSE(story.has(1, "in its place"));
  EXPECT_FALSE(story.server(2).contradicted || story.server(3).contradicted);
  EXPECT_TRUE(story.has(2, "acknowledged"));
}

TEST(SnapshotOfMemory, FollowersDoNotTakeItsNewEntryForARepeat) {
  Story story(3);
  put_leader_back(story, /*after_an_election=*/false);
  EXPECT_TRUE(story.run_until([&] { return story.server(2).contradicted && story.server(3).contradicted; }));
}

TEST(SnapshotOfMemory, ItDoesNotCountTheFollowersEntryAsItsOwn) {
  Story story(3);
  put_leader_back(story, /*after_an_election=*/false);
  story.drop = [](const Message& message) { return std::holds_alternative<Append>(message.body); };
  story.run(1s);
  EXPECT_FALSE(story.has(1, "in its place"));
}

TEST(Passwords, AServerThatWasRemovedIsNotSentTheNext) {
  Story story(3);
  const auto renews = [&](uint64_t password) {
    if (!story.run_until([&] { return story.raft(1).wants_password(); })) return false;
    story.raft(1).add_password(password);
    return story.run_until([&] { return story.raft(2).password() == password; });
  };
  ASSERT_TRUE(renews(71));
  EXPECT_FALSE(story.raft(1).wants_password());
  story.raft(1).remove_member({3});
  ASSERT_TRUE(renews(72));
  story.run(1s);
  EXPECT_EQ(story.raft(2).membership().passwords.all, (std::vector<uint64_t>{71, 72}));
  EXPECT_EQ(story.raft(3).membership().passwords.all, std::vector<uint64_t>{71});
}

}  // namespace
}  // namespace larch::consensus

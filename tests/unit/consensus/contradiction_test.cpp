#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "unit/consensus/story.h"

namespace larch::consensus {
namespace {

// Server 2 goes back, witness and all, to before "a" and "b", and then helps server 3 to write another
// history.
void lose_writes_of_first_server(Story& story) {
  story.kill(3);
  const Story::Folder old = story.server(2).folder;
  const std::optional<Witness> old_witness = story.server(2).witness;
  ASSERT_TRUE(story.write(1, "a"));
  ASSERT_TRUE(story.write(1, "b"));
  story.isolate({1});
  story.server(2).folder = old;
  story.server(2).witness = old_witness;
  story.restart(2);
  story.start(3);
  ASSERT_TRUE(story.run_until([&] { return story.leader() > 1; }));
  ASSERT_TRUE(story.write(story.leader(), "c"));
}

TEST(Contradiction, AServerStopsWhenItIsToldToDropWhatItSawCommitted) {
  Story story(3);
  lose_writes_of_first_server(story);
  story.heal();
  EXPECT_TRUE(story.run_until([&] { return story.server(1).contradicted; }));
}

TEST(Contradiction, ItKeepsItsLogThoughACrashTookItsStoreBack) {
  Story story(3);
  const Story::Folder before = story.server(1).folder;
  lose_writes_of_first_server(story);
  story.server(1).folder.position = before.position;
  story.server(1).folder.applied = before.applied;
  const auto entries = story.server(1).folder.log.entries;
  story.restart(1);
  story.heal();
  EXPECT_TRUE(story.run_until([&] { return story.server(1).contradicted; }));
  EXPECT_EQ(story.server(1).folder.log.entries, entries);
}

TEST(Contradiction, AfterARebootItsStoreStillShowsIt) {
  Story story(3);
  lose_writes_of_first_server(story);
  story.reboot(1);
  story.heal();
  EXPECT_TRUE(story.run_until([&] { return story.server(1).contradicted; }));
}

TEST(Space, TheDatabaseGrowsWhileAQuorumHasRoom) {
  Story story(3);
  const auto has_room_after = [&](const std::function<void()>& change) {
    change();
    story.run(1500ms);
    return story.raft(1).has_room_to_grow();
  };
  EXPECT_TRUE(has_room_after([&] { story.raft(2).set_short_of_space(true); }));
  EXPECT_FALSE(has_room_after([&] { story.raft(3).set_short_of_space(true); }));
  EXPECT_TRUE(has_room_after([&] { story.raft(3).set_short_of_space(false); }));
  EXPECT_FALSE(has_room_after([&] { story.kill(3); }));
  EXPECT_TRUE(has_room_after([&] { story.raft(2).set_short_of_space(false); }));
  EXPECT_FALSE(has_room_after([&] { story.raft(1).set_short_of_space(true); }));
}

TEST(Space, KnownIssueANewLeaderGivesASlowVoterTimeToSayThatItHasRoom) {
  Story story(3);
  story.raft(2).set_short_of_space(true);
  story.drop = [](const Message& message) {
    return message.from.value == 1 && std::holds_alternative<AppendReply>(message.body);
  };
  story.raft(1).transfer_leadership(story.now(), {3});
  ASSERT_TRUE(story.run_until([&] { return story.leader() == 3; }));
  ASSERT_TRUE(story.write(3, "a"));
  expect_broken(story.raft(3).has_room_to_grow());
  story.run(1500ms);
  EXPECT_FALSE(story.raft(3).has_room_to_grow());
}

}  // namespace
}  // namespace larch::consensus

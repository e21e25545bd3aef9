#include <gtest/gtest.h>

#include "unit/consensus/story.h"

namespace larch::consensus {
namespace {

bool is_sound(Story& story, uint64_t id) {
  return story.raft(1).report(story.now()).members.at(id - 1).sound;
}

TEST(Soundness, AServerThatTheLeaderCannotHearIsNotSound) {
  Story story(3);
  ASSERT_TRUE(story.run_until([&] { return is_sound(story, 3); }));
  story.drop = [](const Message& message) { return message.from == ServerId{3}; };
  story.run(1s);
  EXPECT_TRUE(is_sound(story, 1) && is_sound(story, 2));
  EXPECT_FALSE(is_sound(story, 3));
}

TEST(Soundness, ARemovalWaitsForAVoterThatIsCopyingTheStore) {
  Story story(3, {.memory_bytes = 500, .retained_bytes = 5000, .held_bytes = 50'000});
  story.kill(3);
  for (int each = 0; each < 1500; ++each) ASSERT_TRUE(story.write(1, std::to_string(each)));
  story.server(3).copying_stalled = true;
  story.start(3);
  ASSERT_TRUE(story.run_until([&] { return story.server(3).fetch && story.raft(3).verified(); }));
  story.run(100ms);
  EXPECT_FALSE(is_sound(story, 3));
  EXPECT_EQ(story.raft(1).remove_member({2}), Change::pending);
  EXPECT_TRUE(story.write(1, "a"));
  story.server(3).copying_stalled = false;
  EXPECT_TRUE(story.run_until([&] { return story.raft(1).remove_member({2}) == Change::ok; }));
}

TEST(Soundness, AVoterGetsANewAddressOnlyIfTheOthersCanGoOnWithoutIt) {
  Story story(3);
  story.kill(3);
  story.run(1s);
  EXPECT_EQ(story.raft(1).add_member({2}, "elsewhere"), Change::unsafe);
  EXPECT_NE(story.raft(1).address_of({2}), "elsewhere");
  EXPECT_TRUE(story.run_until([&] { return story.raft(1).add_member({3}, "elsewhere") == Change::ok; }));
}

}  // namespace
}  // namespace larch::consensus

#include "support/known_issue.h"
#include "unit/consensus/story.h"

namespace larch::consensus {
namespace {

bool two_voters_survive_a_lost_disk(bool has_empty_learner) {
  Story story(3);
  EXPECT_TRUE(story.run_until([&] { return story.raft(1).remove_member({3}) == Change::ok; }));
  story.kill(3);
  if (has_empty_learner) story.raft(1).add_member({4}, "host4");
  EXPECT_TRUE(story.write(1, "chart"));
  story.kill(2);
  story.run(3s);
  story.reboot(2, Story::Folder{});
  if (has_empty_learner) story.start(4);
  return story.run_until([&] { return story.has(2, "chart"); }, 30s);
}

TEST(KnownIssues, TwoVotersSurviveALostDiskWhileAThirdIsBeingAdded) {
  EXPECT_TRUE(two_voters_survive_a_lost_disk(false));
  EXPECT_KNOWN_ISSUE(two_voters_survive_a_lost_disk(true), "the empty learner counts as a second lost disk");
}

}  // namespace
}  // namespace larch::consensus

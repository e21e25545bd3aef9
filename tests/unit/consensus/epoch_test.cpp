#include <gtest/gtest.h>

#include "base/codec.h"
#include "unit/consensus/story.h"

namespace larch::consensus {
namespace {

TEST(Epochs, AForcedElectionLogsOneHoweverSmallItsTerm) {
  Story story(3);
  ASSERT_TRUE(story.write(1, "before"));
  story.run(100ms);
  const Term before = story.raft(1).term();
  const Index last = story.raft(1).last_index();
  story.kill(1);
  for (const uint64_t id : {2, 3}) {
    story.reboot(id);
    story.raft(id).force({{{2}, {3}}, Term{50}});
  }
  ASSERT_TRUE(story.run_until([&] { return story.leader() != 0; }));
  ASSERT_TRUE(story.write(story.leader(), "after"));
  story.restart(story.leader());
  ASSERT_TRUE(story.run_until([&] { return story.leader() != 0; }));

  const Epochs& epochs = story.raft(2).membership().epochs;
  ASSERT_EQ(epochs.all.size(), 1);
  EXPECT_EQ(epochs.current().follows, last);
  EXPECT_TRUE(epochs.may_have_lost(before, Term{50}));
  EXPECT_FALSE(epochs.may_have_lost(Term{50}, Term{51}));
}

TEST(Epochs, OnlyTermsFromBeforeTheFirstAreJudgedByTheirSize) {
  Epochs epochs;
  EXPECT_TRUE(epochs.may_have_lost(Term{3}, Term{kForcedLeap}));
  epochs.begin(Epoch::Cause::restore, Index{9}, Term{kForcedLeap + 1}, {});
  EXPECT_TRUE(epochs.may_have_lost(Term{3}, Term{kForcedLeap + 5}));
  EXPECT_FALSE(epochs.may_have_lost(Term{kForcedLeap}, Term{9 * kForcedLeap}));
}

TEST(Epochs, APromotionLosesWritesButIsNoForcing) {
  Epochs epochs;
  const Term promotion{9 * kForcedLeap};
  epochs.begin(Epoch::Cause::promotion, Index{9}, promotion, {}).follows_term = Term{3};
  EXPECT_TRUE(epochs.may_have_lost(Term{3}, promotion));
  EXPECT_FALSE(epochs.may_have_forced_out({UINT64_MAX}, Term{3}, promotion));
}

TEST(Epochs, OneThatIsForgottenSharesNoEntryForSure) {
  Epochs epochs;
  epochs.begin(Epoch::Cause::promotion, Index{1}, Term{1}, {});
  const Epochs old = epochs;
  for (uint64_t number = 2; number <= Epochs::kMost + 2; ++number) {
    epochs.begin(Epoch::Cause::promotion, Index{number}, Term{number}, {});
    EXPECT_EQ(epochs.first_beyond(old).value_or(epochs.current()).follows.value,
              number <= Epochs::kMost ? 2 : 0);
  }
  EXPECT_FALSE(old.first_beyond(epochs));
}

TEST(Memberships, APlainOneHasItsOldBytesAndAnyOtherSurvivesItsOwn) {
  Membership membership{{{{1}, "a"}}};
  EXPECT_EQ(codec::encode(membership), std::string("\1\1\1a\1\0", 6));
  membership.members.push_back({{2}, "b", false, false, Role::arbiter, "third", true});
  membership.members.push_back({{3}, "c", false, false, Role::voter, "main", true});
  membership.leaving = {{4}, "d", false, true, Role::replica, "far"};
  membership.preferred_site = "far";
  membership.is_steady = true;
  membership.epochs.begin(Epoch::Cause::forced_election, Index{9}, Term{7}, time_of_forced(Term{7}));
  EXPECT_EQ(codec::decode<Membership>(codec::encode(membership)), membership);
}

}  // namespace
}  // namespace larch::consensus

#include "admin/promotion.h"

#include <gmock/gmock.h>

namespace larch::admin {
namespace {

using consensus::Role;
using testing::EndsWith;

// Servers 1 to 3 are the silent main site. Servers 4 and 5 are the standby, and have just started.
class PassingSilence : public testing::Test {
 protected:
  PassingSilence() {
    for (int i = 0; i < 3; ++i) add_member({Role::voter, "main"});
    for (int i = 0; i < 2; ++i) answer(add_member({Role::replica, "standby"}));
  }

  ServerStatus& add_to_file(const consensus::Place& place) {
    return cluster_.servers.emplace_back(ServerStatus{.id = {cluster_.servers.size() + 1}, .place = place});
  }
  ServerStatus& add_member(const consensus::Place& place) {
    ServerStatus& added = add_to_file(place);
    known_.members.push_back(
        {.id = added.id, .voter = place.role == Role::voter, .role = place.role, .site = place.site});
    return added;
  }
  static void answer(ServerStatus& server, Index last = {20}) {
    server.reachable = true;
    server.lost_data = !last;
    server.last_index = last;
  }
  Promotion plan(const std::vector<std::string>& word = {}) {
    for (ServerStatus& server : cluster_.servers) {
      if (server.last_index) server.membership = known_;
    }
    return plan_promotion(cluster_, "standby", "main", word);
  }
  std::string refusal(const std::vector<std::string>& word = {}) {
    try {
      plan(word);
      return "";
    } catch (const std::runtime_error& error) {
      return error.what();
    }
  }

  ClusterStatus cluster_;
  consensus::Membership known_;
};

TEST_F(PassingSilence, NeedsNoWordForTheMainSite) { EXPECT_EQ(refusal(), ""); }

TEST_F(PassingSilence, NeedsAWordForASiteThatWasStillCopying) {
  for (int i = 0; i < 2; ++i) add_member({Role::replica, "far"});
  known_.members.back().is_new = true;
  EXPECT_THAT(refusal(), EndsWith("add --not-promoted far"));
  EXPECT_EQ(refusal({"far"}), "");
}

TEST_F(PassingSilence, NeedsAWordForALoneServerThatAnotherMayHaveJoined) {
  add_member({Role::replica, "far"});
  EXPECT_THAT(refusal(), EndsWith("add --not-promoted far"));
}

TEST_F(PassingSilence, NeedsAWordForAnAddedSiteWithAnEmptyFolder) {
  add_to_file({Role::replica, "far"});
  answer(add_to_file({Role::replica, "far"}), {});
  EXPECT_THAT(refusal(), EndsWith("add --not-promoted far"));
}

TEST_F(PassingSilence, NeedsAWordForAddedServersWhereverTheFilePutsThem) {
  for (int i = 0; i < 2; ++i) add_to_file({});
  EXPECT_THAT(refusal({"main", "6"}), EndsWith("add --not-promoted 6 --not-promoted 7"));
  EXPECT_EQ(refusal({"6", "7"}), "");
}

TEST_F(PassingSilence, NeedsAWordForAServerThatTheFilePutsAtAnotherSite) {
  cluster_.servers[2].place = {Role::replica, "near"};
  add_to_file({Role::replica, "far"});
  EXPECT_THAT(refusal(), EndsWith("add --not-promoted far --not-promoted near"));
}

TEST_F(PassingSilence, NeedsAWordIfThisSiteMayHaveForgottenItsOwnPromotion) {
  add_member({Role::replica, "standby"});
  EXPECT_EQ(refusal(), "");
  answer(cluster_.servers[4], {});
  EXPECT_THAT(refusal(), EndsWith("add --not-promoted standby"));
}

TEST_F(PassingSilence, NeedsAWordAfterAnotherSitesFenceButNotAfterItsOwn) {
  const auto now = consensus::kForcedTermsBegin + 24h;
  ServerStatus& best = cluster_.servers[3];
  best.promotion = plan().term_at(cluster_, now);
  best.role = "fenced";
  EXPECT_EQ(refusal(), "");
  best.promotion = Promotion{.best = {1}}.term_at(cluster_, now);
  EXPECT_THAT(refusal(), EndsWith("add --not-promoted main"));
}

ServerStatus voter(ServerId id, Term last_term, Index last_index) {
  return {.id = id,
          .reachable = true,
          .last_term = last_term,
          .last_index = last_index,
          .membership = {.members = {{.id = id}}}};
}

TEST(Resuming, APromotedSiteLeavesTheOldOneFenced) {
  ServerStatus old = voter({1}, {2}, {20});
  ServerStatus promoted = voter({4}, {500}, {30});
  old.promotion = promoted.promotion = promoted.finished_promotion = {500};
  old.has_unfinished_promotion = promoted.awaits_standby = true;
  EXPECT_THAT(plan_resuming({.servers = {old, promoted}}).servers, testing::ElementsAre(promoted.id));
}

TEST(Resuming, FoundersIsRefusedBesideAServerWithData) {
  ServerStatus founder = voter({1}, {1}, {1});
  founder.awaits_standby = true;
  EXPECT_TRUE(plan_resuming({.servers = {founder}}).is_founding);
  EXPECT_THROW(plan_resuming({.servers = {founder, voter({4}, {2}, {20})}}), std::runtime_error);
}

}  // namespace
}  // namespace larch::admin

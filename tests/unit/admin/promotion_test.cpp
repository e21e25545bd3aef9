#include "admin/promotion.h"

#include <gmock/gmock.h>

#include "consensus/members/standby.h"

namespace larch::admin {
namespace {

using consensus::Role;
using testing::HasSubstr;

// Servers 1 to 3 are the silent main site, 4 and 5 the standby, and 6 the tiebreaker.
class TwoOfThree : public testing::Test {
 protected:
  TwoOfThree() {
    for (int i = 0; i < 3; ++i) add_member({Role::voter, "main"});
    for (int i = 0; i < 2; ++i) add_member({Role::replica, "standby"});
    add_member({Role::tiebreaker, "third"});
    for (const uint64_t id : {4, 5, 6}) answer(id);
  }

  ServerStatus& server(uint64_t id) { return cluster_.servers.at(id - 1); }
  void add_member(const consensus::Place& place) {
    const ServerId id{cluster_.servers.size() + 1};
    cluster_.servers.push_back({.id = id, .place = place});
    known_.members.push_back(
        {.id = id, .voter = has_vote(place.role), .role = place.role, .site = place.site});
  }
  void answer(uint64_t id) {
    ServerStatus& status = server(id);
    status.reachable = status.missed_no_promotion = true;
    status.last_index = {20};
    status.membership = known_;
    status.grantors = {grantors_of(known_, {6})};
  }
  Promotion plan(bool allows_last_resort = false) {
    return plan_promotion(cluster_, "standby", "main", allows_last_resort);
  }
  std::string refusal() {
    try {
      plan();
      return "";
    } catch (const std::runtime_error& error) {
      return error.what();
    }
  }

  ClusterStatus cluster_;
  consensus::Membership known_;
};

TEST_F(TwoOfThree, TheTiebreakerIsEnoughAndLeavesTheLastResortUnused) {
  EXPECT_EQ(refusal(), "");
  EXPECT_FALSE(plan(true).is_last_resort);
}

TEST_F(TwoOfThree, SoIsMostOfTheMainSiteUnlessItHasLostItsDisks) {
  server(6) = {.id = {6}};
  answer(1);
  EXPECT_THAT(refusal(), HasSubstr("server 6, does not answer"));
  answer(2);
  EXPECT_EQ(refusal(), "");
  server(2).lost_data = true;
  EXPECT_THAT(refusal(), HasSubstr("add --last-resort"));
  EXPECT_TRUE(plan(true).is_last_resort);
}

TEST_F(TwoOfThree, WithoutTheTiebreakerEverySiteMustAnswer) {
  for (int i = 0; i < 2; ++i) add_member({Role::replica, "far"});
  for (const uint64_t id : {1, 2, 3, 4, 5}) answer(id);
  server(6) = {.id = {6}};
  EXPECT_THAT(refusal(), HasSubstr("another site could be serving"));
  answer(7);
  EXPECT_EQ(refusal(), "");
}

TEST_F(TwoOfThree, ASiteThatWasPromotedAndHasLostItsDisksIsPassedOnlyIfAllOfItAnswers) {
  server(6).finished_promotion = {500};
  for (const uint64_t id : {1, 2}) server(id).reachable = server(id).lost_data = true;
  EXPECT_THAT(refusal(), HasSubstr("another site was promoted"));
  server(3).reachable = server(3).lost_data = true;
  EXPECT_EQ(refusal(), "");
}

TEST_F(TwoOfThree, AClusterWithoutATiebreakerNeedsTheLastResort) {
  for (const uint64_t id : {4, 5}) server(id).grantors.clear();
  EXPECT_THAT(refusal(), HasSubstr("there is no tiebreaker"));
}

TEST_F(TwoOfThree, AChangeOfGrantorsThatShowsOnlyOnceAllAreFencedStopsIt) {
  const Promotion planned = plan();
  server(6).last_index = {30};
  EXPECT_NO_THROW(planned.check_once_fenced(cluster_));
  server(6).grantors.front().sites.pop_back();
  EXPECT_THROW(planned.check_once_fenced(cluster_), std::runtime_error);
}

TEST_F(TwoOfThree, TheLastResortTellsATiebreakerThatAnsweredOnlyAtFirst) {
  server(5).lost_data = true;
  const Promotion planned = plan(true);
  server(6) = {.id = {6}};
  EXPECT_EQ(planned.orders_to_go_on_alone(server(4), cluster_).front().server, ServerId{6});
}

TEST_F(TwoOfThree, ARemovedTiebreakerAgreesToNothing) {
  server(6).is_removed = true;
  EXPECT_THAT(refusal(), HasSubstr("was removed from the cluster"));
}

TEST_F(TwoOfThree, AChangeOfMembersThatWasUndoneLeavesNoProof) {
  for (consensus::Member& member : known_.members) {
    if (member.role == Role::replica) member = {.id = member.id, .site = member.site};
  }
  known_.format = consensus::kFormatOfProofs;
  for (const uint64_t id : {4, 5, 6}) {
    answer(id);
    server(id).are_members_committed = true;
  }
  const Promotion planned = plan();
  EXPECT_THAT(planned.account, HasSubstr("none is lost"));
  server(5).takes_testimony = false;
  EXPECT_THAT(plan().account, HasSubstr("is LOST"));
  server(5).takes_testimony = true;
  server(6).membership.changes.value += 2;
  EXPECT_THAT(plan().account, HasSubstr("is LOST"));
  EXPECT_THROW(planned.check_once_fenced(cluster_), std::runtime_error);
}

TEST_F(TwoOfThree, AnotherSitesElectionNeedsTheLastResortButNotItsOwn) {
  const auto now = consensus::kForcedTermsBegin + 24h;
  const Term own = plan().term_at(cluster_, now);
  const Term others = Promotion{.best = {1}}.term_at(cluster_, now);
  server(6).term = server(6).promotion = own;
  EXPECT_EQ(refusal(), "");
  server(6).promotion = others;
  server(6).term = others - 1;
  EXPECT_EQ(refusal(), "");
  server(6).term = others;
  EXPECT_THAT(refusal(), HasSubstr("another site was promoted"));
}

}  // namespace
}  // namespace larch::admin

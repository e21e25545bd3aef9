#include "admin/last_resort.h"

#include <gmock/gmock.h>

namespace larch::admin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Server i + 1 has a log of `lengths[i]` entries, or doesn't answer if that is zero.
ClusterStatus rebooted(const std::vector<uint64_t>& lengths) {
  std::vector<ServerId> ids;
  while (ids.size() < lengths.size()) ids.push_back({ids.size() + 1});
  ClusterStatus cluster;
  for (const ServerId id : ids) {
    ServerStatus& server = cluster.servers.emplace_back(ServerStatus{.id = id});
    server.last_index = server.applied_index = {lengths[id.value - 1]};
    if (!server.last_index) continue;
    server.reachable = true;
    server.term = server.last_term = {7};
    server.known_members = server.known_voters = ids;
  }
  return cluster;
}

LastResort plan_for(const ClusterStatus& cluster) {
  std::vector<wire::ServerAddress> listed;
  for (const ServerStatus& server : cluster.servers) listed.push_back({server.id});
  return plan_last_resort(cluster, listed);
}

TEST(LastResort, EveryServerThatAnswersMustVoteSinceAnyMayKeepADeposit) {
  ClusterStatus cluster = rebooted({0, 90, 80, 70, 60});
  cluster.servers[1].lost_data = true;
  const LastResort plan = plan_for(cluster);
  EXPECT_THAT(plan.forced, ElementsAre(ServerId{2}, ServerId{3}, ServerId{4}, ServerId{5}));
  EXPECT_THAT(plan.account, HasSubstr("Nothing acknowledged is lost"));
}

TEST(LastResort, ARemovedServerWithTheLongestLogCountsAsGone) {
  ClusterStatus cluster = rebooted({50, 40, 90});
  cluster.servers[1].lost_data = true;
  cluster.servers[2].known_members = cluster.servers[2].known_voters = {{1}, {2}};
  const LastResort plan = plan_for(cluster);
  EXPECT_THAT(plan.forced, ElementsAre(ServerId{1}, ServerId{2}));
  EXPECT_THAT(plan.account, HasSubstr("after entry 50 is LOST"));
}

TEST(LastResort, TheLossMayBeginBeforeTheEndOfADeposedLeadersLog) {
  ClusterStatus cluster = rebooted({79, 1, 0});
  cluster.servers[0].applied_index = {60};
  cluster.servers[1].lost_data = true;
  EXPECT_THAT(plan_for(cluster).account, HasSubstr("after entry 60 is LOST"));
}

TEST(LastResort, ItNamesAReplicaThatHasWhatWouldBeLost) {
  ClusterStatus cluster = rebooted({50, 1, 0, 90});
  cluster.servers[1].lost_data = true;
  cluster.servers[3].place = {consensus::Role::replica};
  for (ServerStatus& server : cluster.servers) std::erase(server.known_voters, ServerId{4});
  EXPECT_THAT(plan_for(cluster).account, HasSubstr("Replica 4 has a newer log, through entry 90"));
  EXPECT_THAT(plan_for(cluster).forced, ElementsAre());
  cluster.servers[3].last_index = {50};
  EXPECT_THAT(plan_for(cluster).forced, ElementsAre(ServerId{1}, ServerId{2}));
  EXPECT_THAT(plan_for(cluster).account, testing::Not(HasSubstr("Replica")));
}

TEST(LastResort, AnArbitersLogCountsThoughItAppliesNothing) {
  ClusterStatus cluster = rebooted({79, 1, 0});
  cluster.servers[0].applied_index = {};
  cluster.servers[0].commit_index = {60};
  EXPECT_THAT(plan_for(cluster).account, HasSubstr("after entry 60"));
}

TEST(LastResort, AnArbitersLogIsNoUseUnlessAStoreReachesIt) {
  ClusterStatus cluster = rebooted({0, 50, 90});
  cluster.servers[2].place = {consensus::Role::arbiter};
  cluster.servers[2].first_index = {52};
  EXPECT_THAT(plan_for(cluster).forced, ElementsAre());
  EXPECT_THAT(plan_for(cluster).account, HasSubstr("begins at entry 52"));
  cluster.servers[2].first_index = {51};
  EXPECT_THAT(plan_for(cluster).forced, ElementsAre(ServerId{3}, ServerId{2}));
}

TEST(LastResort, ItsTermIsBeyondMissedElectionsAndEarlierForcings) {
  const ClusterStatus cluster = rebooted({0, 90, 80});
  const std::chrono::sys_days day = std::chrono::year(2027) / 1 / 1;
  EXPECT_GT(term_beyond_reach(cluster, {}), Term{1'000'000});
  EXPECT_GT(term_beyond_reach(cluster, day + 1h), term_beyond_reach(cluster, day) + 1000);
}

TEST(LastResort, ItsTermIsBeyondForcingsThatItMissedSecondsAgo) {
  const ClusterStatus stale = rebooted({0, 90, 80});
  std::chrono::system_clock::time_point now = std::chrono::sys_days(std::chrono::year(2027) / 1 / 1);
  ClusterStatus ahead = stale;
  for (int i = 0; i < 3; ++i) ahead.servers[1].term = term_beyond_reach(ahead, now += 2s) + 100;
  EXPECT_GT(term_beyond_reach(stale, now + 2s), ahead.servers[1].term);
}

TEST(LastResort, AClockThatIsBehindStillLeapsAndKeepsForcingsApart) {
  const ClusterStatus cluster = rebooted({0, 90, 80});
  const std::chrono::sys_days day = std::chrono::year(1999) / 1 / 1;
  EXPECT_GT(term_beyond_reach(cluster, day), Term{1'000'000});
  EXPECT_NE(term_beyond_reach(cluster, day), term_beyond_reach(cluster, day + 4321ms));
}

TEST(LastResort, TwoOfFourVotersMayHaveRemovedAThirdAndGoneOn) {
  ClusterStatus cluster = rebooted({0, 90, 80, 1});
  cluster.servers[3].lost_data = true;
  EXPECT_THAT(plan_for(cluster).account, HasSubstr("after entry 90 is LOST"));
}

}  // namespace
}  // namespace larch::admin

#include "admin/status.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "admin/table.h"

namespace larch::admin {
namespace {

Answer answer(uint64_t id, const std::string& role, uint64_t term, uint64_t index, int unsound = 0) {
  nlohmann::json status = {{"id", id},
                           {"role", role},
                           {"term", term},
                           {"leader", role == "candidate" ? 0 : 1},
                           {"verified", role != "unverified"},
                           {"commit_index", index},
                           {"applied_index", index},
                           {"advice", ""},
                           {"counters", nlohmann::json::object()}};
  for (const int member : {1, 2, 3})
    status["members"].push_back({{"id", member}, {"voter", true}, {"sound", member != unsound}});
  return {{ServerId{id}, "host:1"}, /*reached=*/true, Status::ok, status.dump()};
}

TEST(Status, ADeposedLeaderIsNotTheLeader) {
  const auto status =
      summarize({answer(1, "leader", 4, 90), answer(2, "leader", 5, 100), answer(3, "follower", 5, 101)});
  EXPECT_EQ(status.leader, ServerId{2});
  EXPECT_EQ(status.servers[0].lag, 10);
  EXPECT_EQ(status.servers[2].lag, 0);
}

TEST(Status, AWaitingLeaderCountsOnlyForCopies) {
  const std::vector answers{answer(1, "waiting", 4, 90), answer(2, "unverified", 4, 0)};
  EXPECT_FALSE(summarize(answers).leader);
  EXPECT_EQ(summarize(answers, Leading::is_elected).leader, ServerId{1});
}

TEST(Status, EndsWithItsVerdictIfThereIsNoLeader) {
  ClusterStatus status = summarize({answer(1, "candidate", 4, 90), answer(2, "candidate", 4, 90)});
  status.outlook = {"If site main is lost, the cluster goes on."};
  status.epochs.begin(consensus::Epoch::Cause::restore, {1}, {1}, {});
  EXPECT_THAT(status.to_text(), testing::EndsWith("There is no leader, so requests wait.\n"));
}

TEST(Status, AClusterIsWholeOnlyIfEveryVoterHasCaughtUp) {
  const auto whole_with = [](const Answer& third) {
    return summarize({answer(1, "leader", 1, 9000), answer(2, "follower", 1, 9000), third}).whole();
  };
  EXPECT_TRUE(whole_with(answer(3, "follower", 1, 8990)));
  EXPECT_FALSE(whole_with(answer(3, "follower", 1, 10)));
  EXPECT_FALSE(whole_with(answer(3, "unverified", 1, 9000)));
  EXPECT_FALSE(whole_with({.server = {ServerId{3}, "host:3"}, .body = "no answer"}));

  Answer from_the_wrong_server = answer(2, "follower", 1, 9000);
  from_the_wrong_server.server.id = ServerId{3};
  EXPECT_FALSE(whole_with(from_the_wrong_server));
}

TEST(Status, AVoterIsSoundOnlyIfItAndTheLeaderHearEachOther) {
  const Answer second = answer(2, "follower", 1, 90);
  const auto unheard =
      summarize({answer(1, "leader", 1, 90, /*unsound=*/3), second, answer(3, "follower", 1, 90)});
  const auto deaf = summarize({answer(1, "leader", 1, 90), second, answer(3, "candidate", 1, 90)});
  for (const ClusterStatus& status : {unheard, deaf}) {
    EXPECT_FALSE(status.whole());
    EXPECT_THAT(status.to_text(), testing::HasSubstr("2 of 3 voters are sound"));
    EXPECT_NE(status.servers[2].advice, "");
  }
}

TEST(Table, AClientsTextCannotControlTheTerminal) {
  EXPECT_EQ(format_table({{"USER", "AGE"}, {"a\x1b[2J\n", format_age(3'725'000)}}),
            "USER    AGE\na?[2J?  1h02m\n");
}

TEST(Status, OnlyServersThatAnswerCanShowThatThereIsNoLeader) {
  const auto silent = [](uint64_t id) {
    return Answer{{ServerId{id}, "host:1"}, false, Status::unavailable};
  };
  const auto verdict = [&](const Answer& second, const Answer& third) {
    return summarize({silent(1), second, third}).to_text();
  };
  EXPECT_THAT(verdict(silent(2), silent(3)), testing::HasSubstr("state is unknown"));
  EXPECT_THAT(verdict(answer(2, "follower", 1, 9), silent(3)), testing::HasSubstr("may still lead"));
  EXPECT_THAT(verdict(answer(2, "candidate", 1, 9), silent(3)), testing::HasSubstr("Most servers did not"));
  EXPECT_THAT(verdict(answer(2, "candidate", 1, 9), answer(3, "candidate", 1, 9)),
              testing::HasSubstr("There is no leader"));
}

}  // namespace
}  // namespace larch::admin

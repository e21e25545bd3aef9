#include "agent/uplink/servers.h"

#include <gmock/gmock.h>

#include "unit/scripted_transport.h"

namespace larch::agent {
namespace {

class AgentsServers : public testing::Test {
 protected:
  AgentsServers() { run(0s); }

  void run(Duration span) {
    const Instant end = now_ + span;
    for (Instant due = servers_.poll(now_, {}, in_haste_); due <= end;
         due = servers_.poll(now_, {}, in_haste_))
      now_ = std::max(now_, due);
    now_ = end;
  }
  wire::ConnectionId at(const std::string& address) { return transport_.dialled.at(address); }
  void tell(const std::string& address, uint64_t id, uint64_t term, uint64_t leader) {
    servers_.on_directory(at(address), {{id}, {term}, {leader}, members_, at(address).value});
    run(0s);
  }
  void all_follow_the_first() {
    tell("one:1", 1, 1, 1);
    tell("two:1", 2, 1, 1);
    tell("three:1", 3, 1, 1);
  }

  std::vector<wire::ServerAddress> members_{{{1}, "one:1"}, {{2}, "two:1"}, {{3}, "three:1"}};
  Instant now_{1000s};
  bool in_haste_ = false;
  ScriptedTransport transport_;
  Servers servers_{transport_, members_, 1};
};

TEST_F(AgentsServers, AMemberThatMovesIsDialledAndOnlyItsOwnStartKeepsDeposits) {
  all_follow_the_first();
  members_[1].address = "new:1";
  tell("one:1", 1, 1, 1);
  tell("new:1", 2, 1, 1);
  EXPECT_EQ(servers_.connection_to(at("new:1").value), at("new:1"));
}

TEST_F(AgentsServers, AMemberThatMovedBeforeTheAgentStartedIsDialledToo) {
  members_[1].address = "new:1";
  tell("one:1", 1, 1, 1);
  run(3s);
  EXPECT_TRUE(transport_.dialled.contains("new:1"));
}

TEST_F(AgentsServers, AMembersNumberIsDialledWhileTheFilesAddressesAreAllDead) {
  members_[1].address = "10.0.0.2:1";
  all_follow_the_first();
  run(60s);
  for (const char* address : {"one:1", "two:1", "three:1"}) servers_.on_close(now_, at(address), "reset");
  run(1s);
  EXPECT_FALSE(transport_.dialled.contains("10.0.0.2:1"));
  run(4s);
  ASSERT_TRUE(transport_.dialled.contains("10.0.0.2:1"));
  tell("10.0.0.2:1", 2, 2, 2);
  EXPECT_EQ(servers_.best_way().value_or(Way{}).connection, at("10.0.0.2:1"));

  tell("two:1", 2, 2, 2);
  EXPECT_TRUE(transport_.closed.contains(at("10.0.0.2:1")));
}

TEST_F(AgentsServers, AMembersNumberIsKeptWhileItIsInUse) {
  members_[1].address = "10.0.0.2:1";
  all_follow_the_first();
  servers_.on_close(now_, at("two:1"), "reset");
  run(5s);
  tell("10.0.0.2:1", 2, 1, 1);
  servers_.on_directory(at("two:1"), {{2}, {1}, {1}, members_, at("two:1").value});
  servers_.poll(now_, at("10.0.0.2:1"), in_haste_);
  EXPECT_FALSE(transport_.closed.contains(at("10.0.0.2:1")));
}

TEST_F(AgentsServers, AMembersNameIsDialledWhileAnotherAddressForItLeadsNowhere) {
  members_[1].address = "inside:1";
  all_follow_the_first();
  run(60s);
  EXPECT_FALSE(transport_.dialled.contains("inside:1"));
  servers_.on_close(now_, at("two:1"), "reset");
  run(5s);
  ASSERT_TRUE(transport_.dialled.contains("inside:1"));
  tell("inside:1", 2, 2, 2);
  EXPECT_EQ(servers_.best_way().value_or(Way{}).connection, at("inside:1"));

  tell("two:1", 2, 2, 2);
  EXPECT_TRUE(transport_.closed.contains(at("inside:1")));
}

TEST_F(AgentsServers, InHasteDialsOverlapUntilOneIsAnswered) {
  all_follow_the_first();
  transport_.unreachable = {"two:1"};
  servers_.on_close(now_, at("two:1"), "reset");
  run(1s);
  EXPECT_EQ(transport_.unanswered.size(), 1);
  in_haste_ = true;
  run(500ms);
  EXPECT_EQ(transport_.unanswered.size(), 4);

  transport_.unreachable = {};
  run(1s);
  EXPECT_EQ(transport_.closed, transport_.unanswered);
  tell("two:1", 2, 2, 2);
  EXPECT_EQ(servers_.best_way().value_or(Way{}).connection, at("two:1"));
}

TEST_F(AgentsServers, AProcessThatWasLeftBehindIsNotTakenForTheLeader) {
  all_follow_the_first();
  tell("two:1", 2, 1, 0);
  tell("three:1", 3, 2, 2);
  servers_.on_detached(at("two:1"));
  EXPECT_EQ(servers_.best_way().value_or(Way{}).connection, at("three:1"));
}

TEST_F(AgentsServers, ANameThatLeadsToALeftOverOrAnotherServerIsLookedUpAgain) {
  all_follow_the_first();
  const std::set<wire::ConnectionId> wrong{at("two:1"), at("three:1")};
  tell("two:1", 2, 1, 0);
  tell("three:1", 1, 1, 1);
  run(5s);
  EXPECT_EQ(transport_.closed, wrong);
  EXPECT_FALSE(wrong.contains(at("two:1")) || wrong.contains(at("three:1")));
}

TEST_F(AgentsServers, AHungServersOldListDropsNoLinkToTheServersThatReplacedIt) {
  for (const uint64_t id : {1, 3}) tell(members_[id - 1].address, id, 1, 3);
  members_ = {{{3}, "three:1"}, {{4}, "four:1"}, {{5}, "five:1"}};
  tell("three:1", 3, 1, 3);
  tell("four:1", 4, 1, 3);
  tell("five:1", 5, 1, 3);
  servers_.on_close(now_, at("three:1"), "reset");
  run(0s);
  tell("four:1", 4, 2, 0);
  tell("five:1", 5, 2, 5);
  EXPECT_EQ(servers_.best_way().value_or(Way{}).connection, at("five:1"));
}

TEST_F(AgentsServers, MembersAreLearntFromAServerThatKnowsNoLeader) {
  members_ = {{{4}, "four:1"}, {{5}, "five:1"}};
  tell("three:1", 3, 1, 0);
  tell("five:1", 5, 2, 5);
  EXPECT_EQ(servers_.best_way().value_or(Way{}).connection, at("five:1"));
}

}  // namespace
}  // namespace larch::agent

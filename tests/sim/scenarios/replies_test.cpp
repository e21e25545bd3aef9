#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

class Replies : public Scenario {
 protected:
  // One large reply is enough to use this up.
  virtual size_t budget() const { return 1000; }
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.server.max_reply_bytes = budget();
    begin(setup);
  }

  static Atomic increments(size_t count) {
    return {.updates = std::vector<Update>(count, Increment{Key::of("N", std::string(100, 'n'))})};
  }
  const Atomic large = increments(50);
};
INSTANTIATE_TEST_SUITE_P(Seeds, Replies, some_seeds());

class SharedReplies : public Replies {
  size_t budget() const override { return 20'000; }  // Four large replies.
};
INSTANTIATE_TEST_SUITE_P(Seeds, SharedReplies, some_seeds());

TEST_P(SharedReplies, AClientThatHoardsWithManySessionsLeavesRoomForOthers) {
  ClientProcess& hoarder = world().add_client(0);
  for (int session = 0; session < 8; ++session) await(start(hoarder.open_caller(), large), 50ms);
  isolate(agent(0));
  Caller& other = open(1);
  for (int turn = 0; turn < 3; ++turn) EXPECT_TRUE(await(start(other, large), 500ms).ok());
  leader().kill();
  EXPECT_TRUE(call(other, large).ok());
}

TEST_P(Replies, AFullBudgetHoldsUpOnlyLargeGroupsEvenAfterEveryServerRestarts) {
  Caller& hoarder = open(0);
  Caller& other = open(1);
  ASSERT_TRUE(call(hoarder, large).ok());
  isolate(agent(0));
  for (const bool restart : {false, true}) {
    if (restart) {
      for (ServerProcess* server : {&leader(), &follower(0), &follower(1)}) {
        server->kill();
        server->start();
      }
    }
    EXPECT_TRUE(call(other, increments(10)).ok());
  }
  const Pending waiting = start(other, large);
  run(2s);
  EXPECT_FALSE(waiting->has_value());
  world().heal();
  EXPECT_TRUE(await(waiting).ok()) << "an idle session confirms its reply";
}

TEST_P(Replies, ARefusedRequestStillConfirmsTheReplyBeforeIt) {
  Caller& caller = open(0);
  for (int turn = 0; turn < 5; ++turn) EXPECT_TRUE(await(start(caller, large), 500ms).ok());
}

TEST_P(Replies, ALostReplyIsGivenAgainThoughItFillsTheBudget) {
  Caller& caller = open(0);
  Caller& watcher = open(1);
  ASSERT_TRUE(call(caller, Set{Key::of("A"), "1"}).ok());
  world().network().cut(leader(), agent(0));
  const Pending pending = start(caller, large);
  run(50ms);
  ASSERT_EQ(call(watcher, Get{key_of(large.updates[0])}).value, "50");
  ASSERT_FALSE(pending->has_value());
  leader().kill();
  EXPECT_TRUE(await(pending).ok());
  EXPECT_GT(tally("repeats answered from stored replies"), 0);
}

TEST_P(Replies, ASessionThatExpiresWhileItWaitsForRoomIsTold) {
  Caller& caller = open(1);
  ASSERT_TRUE(call(open(0), large).ok());
  agent(0).kill();
  const Pending pending = start(caller, large);
  run(100ms);
  isolate(agent(1));
  run(12s);
  world().heal();
  EXPECT_EQ(await(pending).status, Status::expired);
}

}  // namespace
}  // namespace larch::sim

#include "sim/scenarios/scenario.h"

#include "tree/transaction/guesses.h"

// Agent 1 may only read ^R from some moment, while the followers' stores stand still.
namespace larch::sim {
namespace {

class NarrowedRights : public Scenario {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.weather.latency = 2ms;
    begin(setup);
    honest = &open(0);
    limited = &open(1);
    ASSERT_TRUE(call(*limited, set("before")).ok());
    ASSERT_TRUE(call(*honest, Update(Set{secret, "hidden"})).ok());
    run(1s);
    for (const size_t which : {0, 1}) follower(which).stall_store(3s);
  }
  void give(const std::string& rights) {
    world().admin().give({.verb = "rights_set", .subject = 1, .rights = rights});
    ASSERT_TRUE(run_until([&] { return world().admin().idle(); }, 5s));
  }
  void expect_limits() {
    EXPECT_EQ(call(*limited, set("after")).status, Status::denied);
    EXPECT_EQ(call(*limited, Get{secret}).status, Status::denied);
    EXPECT_EQ(call(*limited, Get{key}).value, "before");
  }
  Command set(const std::string& value) const { return Update(Set{key, value}); }

  const Key key = Key::of("R");
  const Key secret = Key::of("S");
  Caller* honest = nullptr;
  Caller* limited = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, NarrowedRights, some_seeds());

TEST_P(NarrowedRights, ANewLeaderWhoseStoreIsBehindObeysThem) {
  give("read ^R");
  leader().cut_power();
  expect_limits();
}

TEST_P(NarrowedRights, AFollowerThatHasYetToLearnThemRelaysAndReadsInVain) {
  cut_both_ways(leader(), agent(1));
  ASSERT_TRUE(call(*limited, set("before")).ok());
  for (int time = 0; time < 8; ++time) ASSERT_EQ(call(*limited, Get{secret}).value, "hidden");
  give("read ^R");
  expect_limits();
}

TEST_P(NarrowedRights, ARightGuessAtWhatLiesPastTheirEdgeFailsAsAWrongOneDoes) {
  const Query next{secret.child(1)};
  ASSERT_TRUE(call(*honest, Update(Set{secret.child(2), "hidden"})).ok());
  const Commit guess{.updates = {Set{next.key, "guessed"}},
                     .guesses = {test_of(next, call(*honest, next)).value()}};
  give("write ^S(1)");
  EXPECT_EQ(call(*limited, guess).status, Status::conflict);
}

TEST_P(NarrowedRights, TheLeaderDoesNotSayWhetherAHiddenNodeWasWritten) {
  give("read ^R");
  const LogPoint since = call(*limited, Get{key}).provenance.as_of;
  EXPECT_TRUE(call(*limited, Claim{.since = since, .unwritten = {Span::node(key)}}).flag);
  EXPECT_FALSE(call(*limited, Claim{.since = since, .unwritten = {Span::node(secret)}}).flag);
}

TEST_P(NarrowedRights, AWaitOfAnAgentThatIsAwayIsJudgedAgain) {
  ASSERT_TRUE(call(*honest, lock_now(key)).ok());
  const Pending wait = start(*limited, Lock{{key}});
  run(100ms);
  agent(1).pause();
  give("read ^R");
  ASSERT_TRUE(call(*honest, UnlockAll{}).ok());
  agent(1).resume();
  EXPECT_EQ(await(wait).status, Status::denied);
  EXPECT_TRUE(call(*honest, lock_now(key)).ok());
  call(*honest, UnlockAll{});
}

TEST_P(NarrowedRights, AreNotInForceWhileAnEarlierLeaderMayHaveGrantedAWait) {
  run(3s);
  ASSERT_TRUE(call(*honest, lock_now(key)).ok());
  const Pending wait = start(*limited, Lock{{key}});
  run(100ms);
  agent(1).pause();
  leader().cut_power();
  ASSERT_TRUE(call(*honest, set("before")).ok());
  bool is_in_force = false;
  world().admin().give(
      {.verb = "rights_set", .subject = 1, .on_done = [&] { is_in_force = true; }, .rights = "read ^R"});
  run(2s);
  EXPECT_FALSE(is_in_force);
  agent(1).resume();
  EXPECT_EQ(await(wait).status, Status::denied);
  EXPECT_TRUE(run_until([&] { return is_in_force; }, 5s));
  call(*honest, UnlockAll{});
}

TEST_P(NarrowedRights, AWaitThatIsStillPermittedGetsItsLock) {
  ASSERT_TRUE(call(*honest, lock_now(key)).ok());
  const Pending wait = start(*limited, Lock{{key}});
  run(100ms);
  agent(1).pause();
  give("write ^R");
  agent(1).resume();
  ASSERT_TRUE(call(*honest, UnlockAll{}).ok());
  EXPECT_TRUE(await(wait).ok());
  call(*limited, UnlockAll{});
}

TEST_P(NarrowedRights, ACutOffAgentAnswersNothingFromItsCache) {
  for (int time = 0; time < 20; ++time) {
    ASSERT_EQ(call(*limited, Get{secret}).value, "hidden");
    run(20ms);
  }
  for (ServerProcess& server : world().servers()) cut_both_ways(server, agent(1));
  give("read ^R");
  EXPECT_FALSE(await(start(*limited, Get{secret}), 1s).ok());
}

TEST_P(NarrowedRights, ACommitHoldsOnlyUnderThoseThatItReadWith) {
  const LogPoint read = call(*limited, Get{secret}).provenance.as_of;
  give("write ^R");
  Commit commit{.reads = ReadSpans::pack(read.term, {{{Span::node(secret)}, {read.input}}}),
                .rights = {kNoLimit}};
  ASSERT_TRUE(call(*honest, commit).ok());
  EXPECT_EQ(call(*limited, commit).status, Status::conflict);
  commit.rights = {mark_of(Rights::parse("write ^R"))};
  EXPECT_EQ(call(*honest, commit).status, Status::conflict);
  EXPECT_TRUE(call(*limited, commit).ok());
}

TEST_P(NarrowedRights, AKeeperTakesNoDepositBeyondThem) {
  give("read ^R");
  run(4s);
  keep_writing(*honest, 1s);
  ServerProcess& old = leader();
  ASSERT_TRUE(old.raft().escrow().id);
  cut_both_ways(old, agent(1));
  const Pending write = start(*limited, set("deposited"));
  run(20ms);
  old.cut_power();
  EXPECT_EQ(await(write).status, Status::denied);
  expect_limits();
}

}  // namespace
}  // namespace larch::sim

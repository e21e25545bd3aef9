#include "sim/scenarios/run_story.h"

// An M process of `gtm-env --reopen` is cut off for longer than its lease, while a clerk works on.
namespace larch::sim {
namespace {

class LongCut : public RunStory {
 protected:
  void SetUp() override {
    begin_with(setup());
    job = &job_at(0, {.reopens = true});
    clerk = &open(1);
    write("old");
    for (int turn = 0; turn < 3; ++turn, run(200ms)) finish(*job, view);
  }
  virtual sim::Setup setup() const { return quiet(); }
  void write(const std::string& value) { ASSERT_TRUE(call(*clerk, Set{dose, value}).ok()); }
  std::optional<std::string> stored(const Key& key) { return call(*clerk, Get{key}).value; }
  void cut() { isolate(agent(0)); }
  void hear_nothing() {
    for (ServerProcess& server : world().servers()) world().network().cut(server, agent(0));
  }
  Result after_healing(const Pending& pending) {
    EXPECT_FALSE(pending->has_value());
    world().heal();
    return await(pending, 20s);
  }

  const Key chart = Key::of("PAT", 7);
  const Key dose = chart.child("dose");
  const Mumps::Program view = [this](Mumps& m) { m.print(seen = m.get(dose)); };
  const Mumps::Program edit = [this](Mumps& m) {
    m.lock({chart});
    m.set(dose, m.get(dose) + "+");
    m.unlock({chart});
    m.print("saved");
  };
  Mumps* job = nullptr;
  Caller* clerk = nullptr;
  std::string seen;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LongCut, some_seeds());

TEST_P(LongCut, AnIdleProcessOutlastsFifteenMinutesAndAFailoverAndReadsWhatItMissed) {
  const Mumps& plain = job_at(0);
  cut();
  run(1min);
  write("new");
  ServerProcess& old = leader();
  old.kill();
  run(1s);
  old.start();
  const Pending viewing = launch(*job, view);
  run(14min);
  EXPECT_TRUE(after_healing(viewing).ok());
  EXPECT_EQ(seen, "new");
  run(2s);
  EXPECT_EQ(plain.state(), SessionState::expired);
}

TEST_P(LongCut, AWriteInDoubtAppliesOnce) {
  hear_nothing();
  const Pending adding = launch(*job, [this](Mumps& m) {
    m.update(Increment{a});
    m.print("added");
  });
  run(20ms);
  cut();
  run(30s);
  EXPECT_EQ(stored(a), "1");
  EXPECT_TRUE(after_healing(adding).ok());
  EXPECT_EQ(stored(a), "1");
}

TEST_P(LongCut, ARunThatAssumedALockComesAfterThoseWhoReallyHadIt) {
  finish(*job, edit);
  finish(*job, view);
  cut();
  const Pending editing = launch(*job, edit);
  run(30s);
  ASSERT_TRUE(call(*clerk, lock_now(chart)).ok());
  write("new");
  ASSERT_TRUE(call(*clerk, UnlockAll{}).ok());
  EXPECT_TRUE(after_healing(editing).ok());
  EXPECT_GT(job->counts().rewinds, 0);
  EXPECT_EQ(stored(dose), "new+");
}

TEST_P(LongCut, ATransactionThatSpansItStartsAgain) {
  const Pending editing = launch(*job, [this](Mumps& m) {
    in_transaction(m, [&] {
      const std::string before = m.get(dose);
      m.hang(1s);
      m.set(dose, before + "+");
    });
  });
  run(500ms);
  cut();
  run(30s);
  write("new");
  EXPECT_TRUE(after_healing(editing).ok());
  EXPECT_EQ(stored(dose), "new+");
}

TEST_P(LongCut, OneThatUnlockedInARunThatNeverAppliedExpires) {
  finish(*job, [this](Mumps& m) { m.lock({chart}); });
  cut();
  const Pending saving = launch(*job, [this](Mumps& m) {
    m.set(dose, "late");
    m.unlock({chart});
    m.print("saved");
  });
  EXPECT_TRUE(await(start(*clerk, Lock{{chart}}), 15s).flag);
  write("new");
  EXPECT_EQ(after_healing(saving).status, Status::expired);
  EXPECT_EQ(stored(dose), "new");
}

TEST_P(LongCut, RightsThatWereNarrowedMeanwhileApply) {
  cut();
  run(20s);
  world().admin().give({.verb = "rights_set", .subject = 0, .rights = "read ^R"});
  ASSERT_TRUE(run_until([&] { return world().admin().idle(); }, 15s));
  const Pending viewing = launch(*job, view);
  run(10s);
  EXPECT_EQ(after_healing(viewing).status, Status::denied);
}

class LongCutInEscrow : public LongCut {
  sim::Setup setup() const override {
    sim::Setup far = quiet();
    far.weather.latency = 2ms;
    return far;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LongCutInEscrow, some_seeds());

TEST_P(LongCutInEscrow, ASilentProcessLeavesNoDepositForALaterFailover) {
  const auto save = [this](const std::string& value) {
    return [this, value](Mumps& m) {
      m.set(dose, value);
      m.print("saved");
    };
  };
  for (int turn = 0; turn < 5; ++turn, run(200ms)) finish(*job, save("old"));
  ServerProcess& old = leader();
  ASSERT_TRUE(old.raft().escrow().id);
  cut_both_ways(agent(0), old);
  const Pending saving = launch(*job, save("abandoned"));
  run(20ms);
  cut();
  run(20s);
  write("new");
  run(1s);
  old.kill();
  run(2s);
  old.start();
  EXPECT_EQ(stored(dose), "new") << "a deposit outlived the lease";
  EXPECT_TRUE(after_healing(saving).ok());
}

}  // namespace
}  // namespace larch::sim

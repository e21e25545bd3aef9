#include "sim/scenarios/run_story.h"

// A run that has read the time is logged within that second, or not at all. The History checks that of every
// run, so these stories only try to make one late.
namespace larch::sim {
namespace {

class Deadlines : public RunStory {
 protected:
  void SetUp() override {
    begin_with(quiet());
    job = &job_at(0);
    clerk = &open(1);
    finish(*job, stamp);
    run(1s);
  }
  // Until so long after the start of a second.
  void run_to(Duration offset) { run((offset - now() % 1s + 1s) % 1s); }
  // The program's run ends while its agent is frozen.
  Pending launch_into_frozen_agent(const Mumps::Program& program) {
    run_to(100ms);
    finish(*job, stamp);
    Pending pending = launch(*job, [program](Mumps& m) {
      program(m);
      m.compute(10ms);
    });
    run(5ms);
    agent(0).pause();
    return pending;
  }
  uint64_t late_runs() { return total(&server::Counters::late_runs); }

  const Key name = Key::of("L");
  const Mumps::Program stamp = [this](Mumps& m) {
    m.lock({name});
    m.set(a, "begun");
    m.set(b, std::to_string(m.clock(1s) / 1s));
    m.unlock({name});
  };
  Mumps* job = nullptr;
  Caller* clerk = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Deadlines, some_seeds());

// The margin allows for no more than the usual drift, so a few are late.
TEST_P(Deadlines, AStampedSaveWaitsOnceEvenAtTheEndOfASecond) {
  int waits = 0;
  for (Duration offset = 950ms; offset < 1010ms; offset += 1ms) {
    run_to(offset % 1s);
    const Time began = now();
    waits += finish(*job, stamp).waits();
    EXPECT_LT(now() - began, 45ms);
  }
  EXPECT_LE(waits, 60 + 5);
}

TEST_P(Deadlines, AFinerClockEndsTheRun) {
  const Mumps::Counts counts = finish(*job, [this](Mumps& m) {
    m.set(a, "begun");
    m.set(b, std::to_string(m.clock(1us).count()));
  });
  EXPECT_EQ(counts.waits(), 2);
}

TEST_P(Deadlines, ALongJobIsCutInTimeAndLosesNoWork) {
  const Mumps::Counts counts = finish(*job, [this](Mumps& m) {
    for (int record = 0; record < 3000; ++record) {
      stamp(m);
      m.compute(1ms);
    }
  });
  EXPECT_EQ(counts.rewinds, 0);
  EXPECT_LT(counts.waits(), 80);
}

TEST_P(Deadlines, ARunThatIsHeldUpOnItsWayIsRewound) {
  const Pending pending = launch_into_frozen_agent(stamp);
  run_to(100ms);
  agent(0).resume();
  EXPECT_TRUE(await(pending).ok());
  EXPECT_EQ(value_of(b), std::to_string(now() / 1s));
  EXPECT_EQ(late_runs(), 1U);
}

TEST_P(Deadlines, SoIsOneThatWaitsForARecall) {
  run_to(750ms);
  for (int times = 0; times < 3; ++times) call(*clerk, Get{b});
  agent(1).pause();
  run_to(900ms);
  finish(*job, stamp);
  agent(1).resume();
  EXPECT_EQ(late_runs(), 1U);
}

TEST_P(Deadlines, SoIsOneThatOnlyLocks) {
  const Pending pending = launch_into_frozen_agent([this](Mumps& m) {
    m.lock({name});
    m.clock(1s);
  });
  run_to(50ms);
  finish(job_at(1), [this](Mumps& m) {
    m.lock({name});
    m.clock(1s);
    m.unlock({name});
  });
  agent(0).resume();
  EXPECT_TRUE(await(pending).ok());
}

TEST_P(Deadlines, ClocksThatDriftLetNoneThrough) {
  for (int round = 0; round < 8; ++round) {
    const Pending pending = launch_into_frozen_agent(stamp);
    run_to(0ms);
    agent(0).resume();
    EXPECT_TRUE(await(pending).ok());
    // Another machine's clock has another speed.
    ServerProcess& old = leader();
    old.cut_power();
    old.start();
    run(3s);
  }
}

TEST_P(Deadlines, NoLaterLeaderAppliesOneThatTheLastNeverLogged) {
  run_to(900ms);
  ServerProcess& old = leader();
  old.pause();
  finish(*job, stamp);
  old.resume();
  EXPECT_EQ(value_of(b), std::to_string(now() / 1s));
}

TEST_P(Deadlines, OneThatWasLoggedInTimeAppliesOnceThoughItsAnswerIsLate) {
  run_to(100ms);
  const Pending pending = launch(*job, [this](Mumps& m) {
    m.set(a, m.get(a) + "+");
    m.clock(1s);
  });
  const uint64_t before = total(&server::Counters::transactions);
  ASSERT_TRUE(run_until([&] { return total(&server::Counters::transactions) > before; }, 1s));
  agent(0).kill();
  run(1500ms);
  agent(0).start();
  EXPECT_TRUE(await(pending).ok());
  EXPECT_EQ(value_of(a), "begun+");
}

TEST_P(Deadlines, NobodyWhoReadsInALaterSecondMissesOneThatHasYetToCommit) {
  run_to(930ms);
  finish(*job, stamp);
  ASSERT_TRUE(call(*clerk, set(a, "before")).ok());
  run(10ms);
  follower(0).pause();
  follower(1).pause();
  const Pending pending = launch(*job, stamp);
  run_to(1ms);
  const Pending seen = start(*clerk, Get{a});
  run(10ms);
  for (ServerProcess& server : world().servers()) {
    if (server.paused()) server.resume();
  }
  EXPECT_EQ(await(seen).value, "begun") << "a later second missed the run";
  EXPECT_TRUE(await(pending).ok());
}

TEST_P(Deadlines, AReadingEndsTheRunOnceTwoTriesHaveBeenLate) {
  const Mumps::Counts counts = finish(*job, [this](Mumps& m) {
    in_transaction(m, [&] {
      m.lock({name});
      m.set(b, std::to_string(m.clock(100ms).count()));
      m.compute(120ms);
      m.unlock({name});
    });
  });
  EXPECT_EQ(counts.rewinds, 3);
  EXPECT_GT(counts.awaited, 0);
}

}  // namespace
}  // namespace larch::sim

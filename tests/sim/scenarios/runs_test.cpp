#include "sim/scenarios/run_story.h"

// The History replays each run at its place in the log, so these stories mostly set the stage.
namespace larch::sim {
namespace {

class Runs : public RunStory {
 protected:
  void SetUp() override {
    begin_with(quiet());
    one = &job_at(0);
    other = &job_at(1);
    clerk = &open(1);
    ASSERT_TRUE(call(*clerk, Atomic{.updates = {set(a, "0"), set(b, "0")}}).ok());
    run(1s);
  }
  void stamp(Mumps& m, Duration computing = {}, Duration tick = 1s) const {
    in_transaction(m, [&] {
      m.lock({name});
      m.set(a, std::to_string(m.clock(tick).count()));
      m.compute(computing);
      m.unlock({name});
    });
  }
  void hold(Mumps& job, const Key& key) {
    finish(job, [&](Mumps& m) { m.lock({key}); });
  }
  // Its agent then has a stale copy with that value, and holds no range there.
  void make_stale(const Key& key, const std::string& value) {
    ASSERT_TRUE(call(*clerk, set(key, value)).ok());
    finish(*one, [&](Mumps& m) {
      m.set(Key::of("G"), "x");
      m.ask(Get{key});
    });
    // An agent gives up a range after fewer writes that nobody reads.
    for (int times = 0; times < 80; ++times) ASSERT_TRUE(call(*clerk, set(key, value)).ok());
  }
  void expect_time_to_rise_past(const Command& release) {
    ASSERT_TRUE(call(*clerk, Lock{{name}}).ok());
    finish(*one, [this](Mumps& m) { m.set(b, "so its agent knows a later point"); });
    const Pending slow = launch(*one, [this](Mumps& m) { stamp(m, 45ms, 1us); });
    run(1ms);
    const Time later = now();
    ASSERT_TRUE(call(*clerk, release).ok());
    ASSERT_FALSE(slow->has_value());
    await(slow);
    EXPECT_GT(std::stoll(value_of(a).value()), later.count());
  }

  const Key file = Key::of("R");
  const Key name = Key::of("L", 1);
  Mumps* one = nullptr;
  Mumps* other = nullptr;
  Caller* clerk = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Runs, some_seeds());

TEST_P(Runs, AnAddWaitsOnceUnlessAnotherHasOnlyJustAdded) {
  const auto add = [this](Mumps& m) { add_record(m, file); };
  for (int round = 0; round < 10; ++round) {
    const int waits = finish(*one, add).waits();
    EXPECT_TRUE(round < 3 || waits == 1) << round << ": " << waits;
  }
  for (int round = 0; round < 20; ++round) {
    const int waits = finish(round % 2 == 0 ? *other : *one, add).waits();
    EXPECT_TRUE(round < 6 || waits == 2) << round << ": " << waits;
  }
  for (int round = 0; round < 20; ++round, run(10ms)) {
    const int waits = finish(round % 2 == 0 ? *other : *one, add).waits();
    EXPECT_TRUE(round < 8 || waits == 1) << round << ": " << waits;
  }
  EXPECT_EQ(value_of(file.child(0)), "50");
}

TEST_P(Runs, ProbingOnFromANumberThatWasReadBeforeTheRunCostsNoTrips) {
  ASSERT_TRUE(call(*clerk, set(file.child(0), "0")).ok());
  int64_t number = 0;
  const Pending late = launch(*one, [&](Mumps& m) {
    number = std::stoll(m.ask(Get{file.child(0)}).value.value());
    m.set(a, "begun");
    while (m.ask(Data{file.child(++number)}).number != 0) continue;
    m.ask(Get{file.child(0)});
    m.set(file.child(number, 0), "late");
    m.compute(30ms);
  });
  run(15ms);
  Atomic others{.updates = {set(file.child(0), "300")}};
  for (int64_t record = 1; record <= 300; ++record)
    others.updates.push_back(set(file.child(record, 0), "early"));
  ASSERT_TRUE(call(*clerk, others).ok());
  const int slow_reads = one->counts().slow_reads;
  ASSERT_TRUE(await(late).ok());
  EXPECT_EQ(number, 301);
  EXPECT_EQ(one->counts().slow_reads, slow_reads);
}

TEST_P(Runs, ReadingCachedDataCostsOneTripThatComputingHides) {
  make_stale(a, "1");
  for (int round = 0; round < 12; ++round, run(100ms)) {
    const int waits = finish(*one, [this](Mumps& m) {
                        m.ask(Get{a});
                        m.compute(5ms);  // The news that its input calls for travels meanwhile.
                      }).waits();
    EXPECT_TRUE(round < 6 || waits == 0) << round;
    run(100ms);
    EXPECT_LE(finish(*one, [this](Mumps& m) { m.ask(Get{a}); }).waits(), 1) << round;
  }
}

TEST_P(Runs, OfTwoThatEachWriteWhatTheOtherReadsOneSeesTheOther) {
  const auto copying = [](const Key& from, const Key& to) {
    return [=](Mumps& m) { m.set(to, m.ask(Get{from}).value.value_or("") + "+"); };
  };
  for (Mumps* second : {other, &job_at(0)}) {
    make_stale(a, "0");
    make_stale(b, "0");
    const auto locked = [](const Key& own, const Mumps::Program& program) {
      return [=](Mumps& m) {
        m.set(Key::of("G").child(own.name()), "");  // So that the run begins before the read.
        program(m);
      };
    };
    const Pending first = launch(*one, locked(a, copying(a, b)));
    finish(*second, locked(b, copying(b, a)));
    await(first);
    EXPECT_EQ((std::set{value_of(a).value(), value_of(b).value()}), (std::set<std::string>{"0+", "0++"}));
  }
}

TEST_P(Runs, AGuessAndACachedReadAreOfOneInstant) {
  make_stale(a, "old");
  ASSERT_TRUE(call(*clerk, set(b, "new")).ok());
  ASSERT_TRUE(call(*clerk, Update(Kill{a})).ok());
  std::string seen;
  finish(*one, [&](Mumps& m) {
    seen = m.ask(Get{a}).value.value_or("gone");
    seen += m.ask(Get{b}).value.value_or("");
  });
  EXPECT_EQ(seen, "gonenew");
}

TEST_P(Runs, ALoopThatAGuessCausesIsRewound) {
  make_stale(a, "wait");
  ASSERT_TRUE(call(*clerk, set(a, "go")).ok());
  const Mumps::Counts counts = finish(*one, [this](Mumps& m) {
    m.set(b, "begun");
    while (m.ask(Get{a}).value == "wait") m.compute(1ms);
  });
  EXPECT_EQ(counts.rewinds, 1);
}

TEST_P(Runs, ALockedReaderNeverSeesAHoldersHalfDoneWork) {
  ASSERT_TRUE(call(*clerk, Lock{{name}}).ok());
  ASSERT_TRUE(call(*clerk, set(a, "half")).ok());
  std::optional<std::string> seen;
  const Pending reader = launch(*one, [&](Mumps& m) {
    m.lock({name});
    seen = m.ask(Get{a}).value;
    m.unlock({name});
  });
  run(GetParam() * 30ms);
  ASSERT_TRUE(call(*clerk, set(a, "done")).ok());
  ASSERT_TRUE(call(*clerk, UnlockAll{}).ok());
  ASSERT_TRUE(await(reader).ok());
  EXPECT_EQ(seen, "done");
}

TEST_P(Runs, ARefusedRunsUnlockGrantsNothingAndItsHeirSeesItsWrites) {
  const Key second = Key::of("L", 2);
  hold(*one, name);
  hold(*other, second);
  const Pending heir = start(*clerk, Lock{{name}});
  const Pending ending = launch(*one, [&](Mumps& m) {
    m.lock({second});
    m.set(a, "done");
    m.unlock_all();
  });
  run(1s);
  EXPECT_FALSE(heir->has_value()) << "a refused run unlocked";
  finish(*other, &Mumps::unlock_all);
  ASSERT_TRUE(await(heir).ok());
  EXPECT_EQ(call(*clerk, Get{a}).value, "done");
  EXPECT_TRUE(await(ending).ok());
}

TEST_P(Runs, ALoopOfUnlockAndRelockLetsAWaiterIn) {
  hold(*one, name);
  const Pending waiter = start(*clerk, Lock{{name}});
  run(20ms);
  const Pending loop = launch(*one, [this](Mumps& m) {
    for (int round = 0; round < 5; ++round) {
      m.unlock({name});
      m.lock({name});
    }
  });
  EXPECT_TRUE(await(waiter, 200ms).ok()) << "the waiter was passed";
  start(*clerk, UnlockAll{});
  EXPECT_TRUE(await(loop).ok());
  finish(*one, &Mumps::unlock_all);
}

TEST_P(Runs, AWaiterForItsOwnLockDoesNotStopItLockingBelowThat) {
  hold(*one, name);
  start(*clerk, Lock{{name}});
  run(20ms);
  const Mumps::Counts counts = finish(*one, [this](Mumps& m) {
    for (const Key& each : {Key::of("L", 2), name, name.child(1)}) {
      m.lock({each});
      m.unlock({each});
    }
    m.unlock({name});
  });
  EXPECT_EQ(counts.waits(), 1);
}

// Its wait for the log outlasts its patience, so it gives the chart back.
TEST_P(Runs, NoCommitPassesTheNextHolderOfANameThatItGaveBack) {
  const Key log = Key::of("LOG");
  const auto add_dose = [this](Mumps& m) { m.set(a, std::to_string(std::stoi(m.get(a)) + 1)); };
  ASSERT_TRUE(call(*clerk, Lock{{log}}).ok());
  const Pending save = launch(*one, [&](Mumps& m) {
    in_transaction(m, [&] {
      m.hang(1ms);
      m.lock({name});
      add_dose(m);
      m.unlock({name});
      m.lock({log});
      m.unlock({log});
    });
  });
  run(100ms);
  const Pending nurse = launch(*other, [&](Mumps& m) {
    m.lock({name});
    const int doses = std::stoi(m.get(a));
    m.hang(4s);
    m.set(a, std::to_string(doses + 1));
    m.unlock({name});
  });
  run(2500ms);
  ASSERT_TRUE(call(*clerk, Unlock{{log}}).ok());
  ASSERT_TRUE(await(nurse).ok() && await(save).ok());
  EXPECT_EQ(call(*clerk, Get{a}).value, "2");
}

TEST_P(Runs, NoWarningIsSwallowed) {
  ASSERT_TRUE(call(*clerk, Lock{{name}}).ok());
  world().clients().back().pause();
  run(12s);
  // M can't hear it, so its run leaves it for the next holder.
  EXPECT_EQ(finish(*one, [this](Mumps& m) { stamp(m); }).awaited, 0);
  Caller& next = open(0);
  const auto verdict = std::make_shared<std::optional<Result>>();
  next.commit({.locks = {BriefLock{{{name}}}}, .is_of_run = true}, {.calls = {Command(Lock{{name}})}},
              into(verdict));
  EXPECT_EQ(await(verdict).status, Status::conflict);
  const Result grant = call(next, Lock{{name}});
  EXPECT_TRUE(grant.flag);
  EXPECT_GT(grant.number, 0U);
}

TEST_P(Runs, OnlyTheClusterSaysThatALockFailedAndOnlyAfterItsWholeTimeout) {
  ASSERT_TRUE(call(*clerk, Lock{{name}}).ok());
  const Time began = now();
  bool is_granted = true;
  const Pending timed = launch(*one, [&](Mumps& m) {
    m.set(a, "before");
    is_granted = m.lock({name}, 1s);
  });
  run(500ms);
  EXPECT_EQ(value_of(a), "before");
  await(timed);
  EXPECT_FALSE(is_granted);
  EXPECT_GE(now() - began, 1s);
  EXPECT_LT(now() - began, 1400ms);
}

TEST_P(Runs, AClaimDelaysALockCallWithNoTimeoutButNeverFailsIt) {
  ASSERT_TRUE(call(*clerk, Lock{{name}}).ok());
  const Pending claimant = launch(*one, [this](Mumps& m) { stamp(m, 40ms); });
  run(70ms);
  ASSERT_TRUE(call(*clerk, UnlockAll{}).ok());
  run(20ms);
  ASSERT_FALSE(claimant->has_value());
  EXPECT_TRUE(call(*clerk, lock_now(name)).ok());
  EXPECT_TRUE(await(claimant, 50ms).ok()) << "a lock call passed a claim";
  EXPECT_TRUE(call(*clerk, UnlockAll{}).ok());
  await(claimant);
}

TEST_P(Runs, AWaitForALockEarnsTheNextTryNoLongTurn) {
  ASSERT_TRUE(call(*clerk, Lock{{name}}).ok());
  int tries = 0;
  const Pending slow = launch(job_at(0, {.runs = false}), [&](Mumps& m) {
    in_transaction(m, [&] {
      const bool is_second = ++tries == 2;
      m.set(a, m.get(a) + "0");
      m.lock({name});
      if (is_second) m.compute(4s);
      m.unlock({name});
    });
  });
  run(3s);
  ASSERT_TRUE(call(*clerk, set(a, "1")).ok());
  ASSERT_TRUE(call(*clerk, UnlockAll{}).ok());
  run(100ms);
  ASSERT_EQ(tries, 2);
  EXPECT_TRUE(await(start(*clerk, set(a, "2")), kLongestClaim).ok());
  EXPECT_TRUE(await(slow).ok());
}

TEST_P(Runs, TimeRisesUnderALockPastAnUnlock) { expect_time_to_rise_past(Unlock{{name}}); }
TEST_P(Runs, TimeRisesUnderALockPastAnUnlockOfEverything) { expect_time_to_rise_past(UnlockAll{}); }
TEST_P(Runs, TimeRisesUnderALockPastAClose) { expect_time_to_rise_past(CloseSession{}); }

TEST_P(Runs, TheClockCostsNoTryIfOnlyOtherNamesAreFreed) {
  finish(*one, [this](Mumps& m) { stamp(m); });
  run(1s);
  Mumps& fresh = job_at(0);
  const Pending slow = launch(fresh, [this](Mumps& m) { stamp(m, 45ms); });
  ASSERT_TRUE(call(*clerk, Lock{{Key::of("L", 2)}}).ok());
  ASSERT_TRUE(call(*clerk, CloseSession{}).ok());
  await(slow);
  EXPECT_EQ(fresh.counts().waits(), 1);
}

TEST_P(Runs, TheClockIsNotReadBeforeAGuessHasComeTrue) {
  make_stale(a, "free");
  ASSERT_TRUE(call(*clerk, set(a, "busy")).ok());
  Time reading{};
  const Pending slow = launch(*one, [&](Mumps& m) {
    in_transaction(m, [&] {
      m.set(b, "begun");
      if (m.ask(Get{a}).value == "free") reading = m.clock();
      m.compute(45ms);
    });
  });
  run(5ms);
  const Time freed = now();
  ASSERT_TRUE(call(*clerk, set(a, "free")).ok());
  await(slow);
  EXPECT_GT(reading, freed) << "it read the clock before its guess was true";
}

TEST_P(Runs, ItAppliesOnceThoughItsLeaderIsLost) {
  finish(*one, [this](Mumps& m) { add_record(m, file); });
  const Pending adding = launch(*one, [this](Mumps& m) {
    add_record(m, file);
    m.update(Increment{a});
  });
  run(GetParam() * 1ms);
  leader().cut_power();
  ASSERT_TRUE(await(adding).ok());
  EXPECT_EQ(value_of(file.child(0)), "2");
  EXPECT_EQ(value_of(a), "1");
}

TEST_P(Runs, ALockAndItsColdRecordTravelTogether) {
  int waits = 0;
  for (int64_t number = 1; number <= 20; ++number) {
    const Key record = Key::of("P", number);
    ASSERT_TRUE(call(*clerk, set(record.child(0), "cold")).ok());
    run(100ms);
    const Mumps::Counts counts = finish(*one, [&](Mumps& m) {
      m.lock({record});
      EXPECT_EQ(m.ask(Get{record.child(0)}).value, "cold");
    });
    waits += counts.waits();
  }
  EXPECT_LT(waits, 25);
}

TEST_P(Runs, AWriteThatFailsSpoilsNoGuess) {
  const auto add = [this](Mumps& m) { add_record(m, file); };
  for (int round = 0; round < 12; ++round, run(20ms)) finish(round % 2 == 0 ? *other : *one, add);
  EXPECT_FALSE(call(*clerk, Atomic{{{a, larch::Test::absent}}, {set(file.child(0), "99")}}).ok());
  run(20ms);
  EXPECT_EQ(finish(*one, add).waits(), 1);
}

TEST_P(Runs, AlsoIfOutputComesBetweenThem) {
  for (int64_t number = 1; number <= 10; ++number) {
    const Key record = Key::of("P", number);
    ASSERT_TRUE(call(*clerk, set(record.child(0), "cold")).ok());
    run(100ms);
    const Mumps::Counts counts = finish(*one, [&](Mumps& m) {
      m.lock({record});
      m.print("locked");
      for (int64_t field = 0; field < 4; ++field) m.ask(Get{record.child(field)});
    });
    EXPECT_TRUE(number < 3 || counts.waits() == 1) << number << ": " << counts.waits();
  }
}

}  // namespace
}  // namespace larch::sim

#include <csignal>

#include "sim/scenarios/run_story.h"

// An M process takes no lease, and gets fresh news once after each input. check_program() judges every read,
// so these stories only try to make one stale, and count what that costs.
namespace larch::sim {
namespace {

class Inputs : public RunStory {
 protected:
  void SetUp() override {
    // A busy server pushes no news. An idle one does, which would hide a process that fails to ask.
    const bool pushes = GetParam() % 2 == 0;
    sim::Setup setup = quiet();
    if (!pushes) setup.server.gap_of_pushes = 1h;
    setup.server.forced_news_percent = percent_at_followers();
    begin_with(setup);
    job = &job_at(0);
    clerk = &open(1);
    write("old");
    run(1s);
    for (int turn = 0; turn < 2; ++turn) think_and(view);
    for (int push = 0; !pushes && push < 40; ++push) {  // A server saves up a few.
      write("old");
      think_and(view);
    }
    ASSERT_GT(tally("reads that took no lease"), 0);
  }
  virtual uint32_t percent_at_followers() const { return 0; }
  void write(const std::string& value) {
    ASSERT_TRUE(call(*clerk, Atomic{.updates = {Set{name, value}, Set{dose, value}}}).ok());
  }
  Mumps::Counts think_and(const Mumps::Program& program) {
    run(200ms);
    return finish(*job, program);
  }
  // The clerk writes while the program computes, after its reads have stood and before `input`.
  std::string read_after(const Mumps::Program& input, Duration computing = 20ms) {
    const Pending pending = launch(*job, [&](Mumps& m) {
      m.get(name);
      m.compute(10ms);
      m.get(name);
      m.compute(computing);
      input(m);
      seen = m.get(name);
    });
    run(15ms);
    write("new");
    EXPECT_TRUE(await(pending).ok());
    return seen;
  }
  void run_to(Duration offset) { run((offset - now() % 1s + 1s) % 1s); }

  const Key name = Key::of("PAT", 7, "name");
  const Key dose = Key::of("PAT", 7, "dose");
  const Mumps::Program view = [this](Mumps& m) {
    seen = m.get(name);
    m.print(seen + m.get(dose));
  };
  Mumps* job = nullptr;
  Caller* clerk = nullptr;
  std::string seen;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Inputs, some_seeds());

TEST_P(Inputs, AWarmViewWaitsOnceAndCommitsNothing) {
  const Mumps::Counts counts = think_and(view);
  EXPECT_LE(counts.waits(), 1);
  EXPECT_EQ(counts.commits + counts.rewinds, 0);
}

TEST_P(Inputs, OneThatComputesForATripWaitsForNothing) {
  const Mumps::Counts counts = think_and([this](Mumps& m) {
    view(m);
    m.compute(10ms);
  });
  EXPECT_EQ(counts.waits() + counts.rewinds, 0);
}

TEST_P(Inputs, ASavesCommitServesAsItsNews) {
  const Mumps::Program save = [this](Mumps& m) {
    m.set(a, m.get(name));
    m.print(m.get(dose));
  };
  think_and(save);
  EXPECT_EQ(think_and(save).waits(), 1);
}

TEST_P(Inputs, AViewThatTheNewsOvertakesIsMadeAgainWithoutAnotherTrip) {
  write("new");
  const Mumps::Counts counts = finish(*job, view);
  EXPECT_EQ(seen, "new");
  EXPECT_LE(counts.waits(), 1);
}

TEST_P(Inputs, NoWriterWaitsForAFrozenAgentOfM) {
  agent(0).pause();
  const Time began = now();
  write("new");
  EXPECT_LT(now() - began, 50ms);
  agent(0).resume();
  finish(*job, view);
  EXPECT_EQ(seen, "new");
}

TEST_P(Inputs, AHangIsAnInput) {
  EXPECT_EQ(read_after([](Mumps& m) { m.hang(1us); }), "new");
}

TEST_P(Inputs, SoIsARoutine) { EXPECT_EQ(read_after(&Mumps::link), "new"); }

TEST_P(Inputs, SoIsANewSecond) {
  run_to(971ms);
  EXPECT_EQ(read_after([](Mumps& m) { m.clock(1s); }), "new") << "a later second missed the write";
}

TEST_P(Inputs, ButNotTheSameOne) {
  run_to(100ms);
  const Mumps::Counts counts = finish(*job, [this](Mumps& m) {
    m.get(name);
    m.compute(10ms);
    for (int line = 0; line < 10; ++line) {
      m.get(name);
      m.clock(1s);
      m.print("line");
    }
  });
  EXPECT_EQ(counts.waits(), 0);
}

TEST_P(Inputs, ARunThatRepeatsAReadAfterAnInputWaitsForNews) {
  const Pending pending = launch(*job, [&](Mumps& m) {
    m.get(name);
    m.compute(10ms);
    m.get(dose);  // No repeat, so it ends the run that read early.
    in_transaction(m, [&] { m.get(name); });
    m.get(name);
    m.compute(20ms);
    m.link();
    m.get(name);
    seen = m.get(name);
  });
  run(15ms);
  write("new");
  EXPECT_TRUE(await(pending).ok());
  EXPECT_EQ(seen, "new") << "a repeated read was stale";
}

TEST_P(Inputs, EarlyReadsAreCheckedHoweverTheirRunEnds) {
  const std::vector<Mumps::Program> endings{
      [](Mumps& m) { m.transaction(Mumps::Restarts::never, [] { return false; }); },
      [this](Mumps& m) { m.update(Increment{b}); }, [this](Mumps& m) { m.unlock({name}); }, &Mumps::halt};
  for (size_t round = 0; round < endings.size(); ++round) {
    write(std::to_string(round));
    finish(*job, [&](Mumps& m) {
      seen = m.get(name);
      endings[round](m);
    });
    EXPECT_EQ(seen, std::to_string(round));
  }
}

// Nothing asks the agent again about a new record that the run has found empty.
TEST_P(Inputs, ARecordThatWasFoundEmptyIsNotSoAfterAnInput) {
  const Key requests = Key::of("REQ");
  for (int64_t number = 1; number <= 8; ++number, run(200ms)) {
    const Key reply = requests.child(number, "reply");
    const bool kills = number % 2 == 0;
    // So its agent has the file, and needs no guess.
    think_and([&](Mumps& m) { m.ask(Page{.root = requests}); });
    const Pending pending = launch(job_at(0), [&](Mumps& m) {
      m.get(name);
      m.update(Increment{requests});
      m.compute(10ms);
      in_transaction(m, [&] { m.has(reply.parent()); });
      m.compute(35ms);
      m.link();
      kills ? m.kill(reply.parent()) : void(seen = m.get(reply));
    });
    run(30ms);
    ASSERT_TRUE(call(*clerk, Set{reply, "done"}).ok());
    ASSERT_TRUE(await(pending).ok());
    EXPECT_EQ(kills ? call(*clerk, Get{reply}).value.value_or("killed") : seen, kills ? "killed" : "done");
  }
}

TEST_P(Inputs, NorDoesATurnsAnswerOutlastOne) {
  for (const bool has_runs : {true, false}) {
    write("old");
    const Pending pending = launch(job_at(0, {.runs = has_runs}), [&](Mumps& m) {
      bool is_first_try = true;
      m.transaction(Mumps::Restarts::as_needed, [&] {
        m.get(name);
        if (std::exchange(is_first_try, false)) {
          m.hang(1ms);
          m.restart();
        }
        m.compute(300ms);
        m.link();
        seen = m.get(name);
        return false;
      });
    });
    run(200ms);
    write("new");
    ASSERT_TRUE(await(pending).ok());
    EXPECT_EQ(seen, "new") << "a turn's answer outlasted an input";
  }
}

TEST_P(Inputs, NorAGapThatATryHasSteppedOver) {
  const Key queue = Key::of("QUEUE");
  // A range's worth of kills, so that the copy which answers the step is not the one that changes.
  for (int64_t task = 10; task <= 40; ++task)
    ASSERT_TRUE(call(*clerk, Set{queue.child(task, 0), std::string(20'000, 'x')}).ok());
  Key first;
  const Pending pending = launch(*job, [&](Mumps& m) {
    m.transaction(Mumps::Restarts::as_needed, [&] {
      for (int64_t task = 10; task < 40; ++task) m.kill(queue.child(task));
      for (int step = 0; step < 3; ++step) m.ask(Order{queue.child("")});
      m.hang(1s);
      first = m.ask(Order{queue.child("")}).key;
      return false;
    });
  });
  run(900ms);
  ASSERT_TRUE(call(*clerk, Set{queue.child(3), "urgent"}).ok());
  ASSERT_TRUE(await(pending).ok());
  EXPECT_EQ(first, queue.child(3));
}

// The leader would send its own news ahead of the turn.
class InputsAtFollowers : public Inputs {
  uint32_t percent_at_followers() const override { return 100; }
};
INSTANTIATE_TEST_SUITE_P(Seeds, InputsAtFollowers, some_seeds());

TEST_P(InputsAtFollowers, ATurnDoesNotVouchForEarlyReads) {
  for (int round = 0; round < 20; ++round, run(200ms)) {
    ASSERT_TRUE(call(*clerk, Lock{{a}}).ok());
    const Pending pending = launch(*job, [this](Mumps& m) {
      m.lock({a});
      seen = m.get(name);
      m.unlock({a});
    });
    run(10ms);
    start(*clerk, set(name, std::to_string(round)));
    start(*clerk, Unlock{{a}});
    ASSERT_TRUE(await(pending).ok());
    EXPECT_EQ(seen, std::to_string(round));
  }
}

TEST_P(InputsAtFollowers, AReadBeforeAGrantIsCheckedAtTheCommit) {
  for (int round = 0; round < 20; ++round, run(200ms)) {
    ASSERT_TRUE(call(*clerk, Lock{{a}}).ok());
    const Pending pending = launch(*job, [this](Mumps& m) {
      in_transaction(m, [&] {
        m.hang(1ms);
        seen = m.get(name);
        m.lock({a});
      });
      m.unlock({a});
    });
    run(30ms);
    start(*clerk, set(name, std::to_string(round)));
    start(*clerk, Unlock{{a}});
    ASSERT_TRUE(await(pending).ok());
    EXPECT_EQ(seen, std::to_string(round)) << "the last holder's write was missed";
  }
}

TEST_P(InputsAtFollowers, ABusyLockVouchesForNoEarlyRead) {
  ASSERT_TRUE(call(open(1), Lock{{b}}).ok());
  const Mumps::Program view_and_print = [this](Mumps& m) {
    in_transaction(m, [&] {
      seen = m.get(name);
      m.lock({b}, 0s);
    });
  };
  for (int turn = 0; turn < 3; ++turn) think_and(view_and_print);  // It learns to ask whether that is busy.
  run(200ms);
  for (ServerProcess& each : world().servers()) {
    if (&each != &leader()) each.stall_store(40ms);
  }
  write("new");
  finish(*job, view_and_print);
  EXPECT_EQ(seen, "new");
}

// So large a value comes from the leader, with no news.
TEST_P(InputsAtFollowers, NoCopyIsOlderThanAnEarlierAnswer) {
  const Key scan = Key::of("SCAN", 7);
  std::string image;
  const Pending pending = launch(*job, [&](Mumps& m) {
    m.get(name);
    m.compute(10ms);
    m.get(name);
    m.compute(20ms);
    image = m.get(scan);
    seen = m.get(name);
  });
  run(15ms);
  ASSERT_TRUE(call(*clerk, Atomic{.updates = {Set{name, "new"}, Set{scan, std::string(40'000, 'x')}}}).ok());
  ASSERT_TRUE(await(pending).ok());
  EXPECT_EQ(seen, image.empty() ? "old" : "new") << "half of a commit was seen";
}

TEST_P(Inputs, ALoopWithNoInputSeesAWriteSoon) {
  const Pending pending = launch(*job, [this](Mumps& m) {
    while (m.get(name) == "old") m.compute(1ms);
  });
  run(1100ms);
  write("new");
  EXPECT_TRUE(await(pending, 70ms).ok()) << "the loop missed the write";
  EXPECT_LE(job->counts().waits(), 2);
}

TEST_P(Inputs, AReportOnABusyDictionaryIsRewoundOnceAtMost) {
  const Pending pending = launch(*job, [this](Mumps& m) {
    for (int line = 0; line < 200; ++line) {
      m.print(m.get(name).substr(0, 1));
      m.compute(1ms);
    }
  });
  for (int edit = 0; !*pending && !failed(); ++edit) write(std::to_string(edit));
  EXPECT_LE(job->counts().rewinds, 1);
  EXPECT_EQ(job->counts().commits, 0);
}

TEST_P(Inputs, APollerTakesALeaseUntilItStops) {
  const Mumps::Counts counts = finish(*job, [this](Mumps& m) {
    for (int poll = 0; poll < 500; ++poll) {
      m.get(name);
      m.hang(5ms);
    }
  });
  EXPECT_LE(counts.waits(), 25);
  run(2s);
  const uint64_t before = tally("reads that took no lease");
  finish(*job, view);
  EXPECT_GT(tally("reads that took no lease"), before);
}

}  // namespace
}  // namespace larch::sim

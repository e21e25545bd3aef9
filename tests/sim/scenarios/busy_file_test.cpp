#include "sim/scenarios/run_story.h"

// Times here are the simulator's, so they don't depend on the machine. Each story records its figures as
// properties, which --gtest_output shows.
namespace larch::sim {
namespace {

class BusyFile : public RunStory {
 protected:
  struct Crowd {
    size_t sessions = 32;
    Duration think{};  // On average.
    Mumps::Program program;
    bool awaits = false;

    std::vector<Duration> waits;
    Mumps::Counts counts;
    Duration percentile(size_t share) const { return waits.at((waits.size() - 1) * share / 100); }
    Duration measured = 1s;
    size_t rate() const { return waits.size() * 1s / measured; }
  };
  static constexpr size_t kWarmUpActions = 4;  // For each session.
  static constexpr size_t kMeasuredActions = 300;

  void SetUp() override { begin_from(quiet()); }
  void begin_from(sim::Setup setup) {
    setup.agents = 32;
    setup.sync_time = 500us;
    setup.store_time = 50us;
    setup.checks_tables = false;
    begin_with(setup);
  }
  void measure(
      const std::vector<Crowd*>& crowds, const std::function<void()>& on_start = [] {}) {
    std::vector<std::pair<Mumps*, Crowd*>> all;
    for (Crowd* crowd : crowds) {
      for (size_t number = 0; number < crowd->sessions; ++number)
        all.emplace_back(&job_at(all.size() % 32, {.runs = !crowd->awaits}), crowd);
    }
    first_ = kWarmUpActions * all.size();
    for (const auto& [job, crowd] : all) think(*job, *crowd);
    on_start();
    ASSERT_TRUE(run_until([this] { return busy_ == 0; }, 20s));
    for (size_t number = 0; number < crowds.size(); ++number) {
      Crowd& crowd = *crowds[number];
      ASSERT_FALSE(crowd.waits.empty());
      crowd.measured = std::max<Duration>(until_ - from_, 1ns);
      std::ranges::sort(crowd.waits);
      const Mumps::Counts& counts = crowd.counts;
      RecordProperty(
          fmt::format("crowd{}", number),
          fmt::format("{}/s; p50 {} us, p99 {}, most {}; {} commits, {} claims, {} slow reads, {} awaited",
                      crowd.rate(), crowd.percentile(50) / 1us, crowd.percentile(99) / 1us,
                      crowd.percentile(100) / 1us, counts.commits, counts.claims, counts.slow_reads,
                      counts.awaited));
    }
  }

  // Reads the header again and again, with no lock.
  void watch_header(Caller& caller) {
    caller.read(Get{file.child(0)}, [this, &caller](const Result& /*answer*/) {
      if (busy_ > 0) world().clients().front().after(100us, [this, &caller] { watch_header(caller); });
    });
  }
  void guess_wrongly(Caller& caller) {
    const Key other = Key::of("OTHER");
    const Commit commit{.updates = {Set{other.child(1), "1"}}, .guesses = {{other, larch::Test::has_value}}};
    caller.execute(commit, [this, &caller](const Result& verdict) {
      EXPECT_EQ(verdict.status, Status::conflict);
      if (busy_ > 0) world().clients().front().after(100us, [this, &caller] { guess_wrongly(caller); });
    });
  }
  // With no resolution, the time is that of loading a routine.
  void stamp_records_beside_watchers(Duration resolution) {
    Crowd crowd{.program = [this, resolution](Mumps& m) {
      in_transaction(m, [&] {
        const int64_t number = add_record(m, file, 200us);
        m.set(file.child(number, 1),
              std::to_string((resolution > 0s ? m.clock(resolution) : m.link()).count()));
        m.compute(5ms);  // So a quick clock often ticks before those ahead of it are logged.
      });
    }};
    std::vector<Caller*> watchers;
    for (size_t number = 0; number < 8; ++number) watchers.push_back(&open(number));
    measure({&crowd}, [&] {
      for (Caller* watcher : watchers) watch_header(*watcher);
    });
    if (resolution > 0s) {
      EXPECT_GT(tally("readings of the clock after guesses"), 100U);
    }
  }

  const Key file = Key::of("R");
  const Mumps::Program add = [this](Mumps& m) { add_record(m, file, 200us); };

 private:
  void think(Mumps& job, Crowd& crowd) {
    if (actions_ >= first_ + kMeasuredActions) return;
    ++busy_;
    world().clients().front().after(timeline().random().between(0s, 2 * crowd.think), [this, &job, &crowd] {
      job.start(crowd.program, [this, &job, &crowd, began = now()](const Result& result) {
        EXPECT_TRUE(result.ok());
        if (++actions_ == first_) from_ = now();
        if (actions_ > first_ && actions_ <= first_ + kMeasuredActions) {
          until_ = now();
          crowd.waits.push_back(now() - began);
          crowd.counts += job.counts();
        }
        --busy_;
        think(job, crowd);
      });
    });
  }

  size_t actions_ = 0;
  size_t first_ = 0;
  Time from_{};
  Time until_{};
  size_t busy_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, BusyFile, one_seed());

TEST_P(BusyFile, TurnsOverlap) {
  Crowd crowd{.program = add};
  measure({&crowd});
  EXPECT_GT(crowd.rate(), 2000U);
  EXPECT_EQ(crowd.counts.awaited, 0);
}

TEST_P(BusyFile, AlsoIfEachRecordHasItsTime) {
  Crowd crowd{.program = [this](Mumps& m) {
    const int64_t number = add_record(m, file, 200us);
    m.set(file.child(number, 1), std::to_string(m.clock(1s).count()));
  }};
  measure({&crowd});
  EXPECT_GT(crowd.rate(), 2000U);
}

// It ends a run, so these transactions await their calls.
TEST_P(BusyFile, AFineClockRisesUnderALock) {
  Crowd crowd{.program = [this](Mumps& m) {
    in_transaction(m, [&] {
      m.lock({file.child(0)});
      const int64_t number = add_record(m, file, 200us);
      m.set(file.child(number, 1), std::to_string(m.clock().count()));
      m.unlock({file.child(0)});
    });
  }};
  measure({&crowd});
  EXPECT_GT(crowd.rate(), 40U);
}

TEST_P(BusyFile, TimeRisesThoughTurnsOverlapAcrossItsTicks) {
  Crowd crowd{.program = [this](Mumps& m) {
    in_transaction(m, [&] {
      m.lock({file.child(0)});
      const int64_t number = add_record(m, file, 200us);
      m.set(file.child(number, 1), std::to_string(m.clock(50ms).count()));
      m.unlock({file.child(0)});
    });
  }};
  measure({&crowd});
  EXPECT_EQ(crowd.counts.awaited, 0);
}

// With escrow, a reader that passed a logged write would be caught first for missing a receipt.
class WatchedFile : public BusyFile {
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.server.least_escrow_saving = 10s;
    begin_from(setup);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, WatchedFile, one_seed());

TEST_P(WatchedFile, NobodyReadsAnOlderValueThanARunWasHanded) { stamp_records_beside_watchers(1s); }

TEST_P(WatchedFile, NorThanWasForecastOnceTheClockHasTicked) { stamp_records_beside_watchers(40ms); }

TEST_P(WatchedFile, NorOnceARoutineHasBeenLoaded) { stamp_records_beside_watchers(0s); }

TEST_P(BusyFile, LongActionsComputeAtTheSameTime) {
  Crowd crowd{.program = [this](Mumps& m) { add_record(m, file, 20ms); }};
  measure({&crowd});
  EXPECT_GT(crowd.rate(), 250U);
}

TEST_P(BusyFile, WhatCannotBeForecastTakesATripATurn) {
  Crowd crowd{.program = [this](Mumps& m) {
    m.lock({a});
    const int count = std::stoi(m.ask(Get{a}).value.value_or("0"));
    m.set(a, std::to_string(count + 1 + count / 7 % 3));
    m.unlock({a});
  }};
  measure({&crowd});
  EXPECT_GT(crowd.rate(), 300U);
  EXPECT_EQ(crowd.counts.awaited, 0);
}

TEST_P(BusyFile, AlsoWhileGuessesAboutAnotherFileKeepFailing) {
  Crowd crowd{.program = [this](Mumps& m) {
    m.lock({a});
    const int count = std::stoi(m.ask(Get{a}).value.value_or("0"));
    m.set(a, std::to_string(count + 1 + count / 7 % 3));
    m.unlock({a});
  }};
  const std::vector<Caller*> others{&open(0), &open(1), &open(2), &open(3)};
  measure({&crowd}, [&] {
    for (Caller* other : others) guess_wrongly(*other);
  });
  EXPECT_GT(crowd.rate(), 300U);
}

TEST_P(BusyFile, AlsoFarPastSaturation) {
  Crowd crowd{.sessions = 128, .program = add};
  measure({&crowd});
  EXPECT_GT(crowd.rate(), 350U);
}

TEST_P(BusyFile, AtHalfOfThatRateNearlyAllTakeUnderTenTrips) {
  Crowd crowd{.think = 170ms, .program = add};
  measure({&crowd});
  EXPECT_LT(crowd.percentile(99), 20ms);
}

TEST_P(BusyFile, AwaitedCallsGetTheirShareAndBreedNoFallbacks) {
  Crowd running{.sessions = 24, .program = add};
  Crowd awaiting{.sessions = 8, .program = add, .awaits = true};
  measure({&running, &awaiting});
  EXPECT_EQ(running.counts.awaited, 0);
  EXPECT_LT(running.percentile(100), 2 * awaiting.percentile(50));
  EXPECT_LT(awaiting.percentile(100), 2 * running.percentile(50));
}

// As TaskMan locks its counter.
TEST_P(BusyFile, NorDoesABriefLockWithNoTimeout) {
  const Mumps::Program queue = [this](Mumps& m) {
    m.lock({a}, 0s);
    add(m);
    m.unlock({a});
  };
  Crowd running{.sessions = 31, .think = 50ms, .program = queue};
  Crowd awaiting{.sessions = 1, .think = 50ms, .program = queue, .awaits = true};
  measure({&running, &awaiting});
  EXPECT_EQ(running.counts.awaited, 0);
}

TEST_P(BusyFile, PlainWritesNeitherStarveRunsNorWaitLong) {
  Crowd running{.program = add};
  Crowd plain{
      .sessions = 2, .think = 40ms, .program = [this](Mumps& m) { m.update(Increment{file.child(0)}); }};
  measure({&running, &plain});
  EXPECT_GT(running.rate(), 300U);
  EXPECT_LT(plain.percentile(100), 20ms);
}

TEST_P(BusyFile, AChartThatIsLockedForLongStallsNobodyElse) {
  const Key chart = Key::of("E", 1);
  ASSERT_TRUE(call(open(0), Lock{{chart}}).ok());
  Crowd others{.think = 170ms, .program = add};
  Crowd hopeless{.sessions = 4, .program = [&](Mumps& m) {
                   add(m);
                   m.lock({chart}, 200ms);
                 }};
  measure({&others, &hopeless});
  EXPECT_LT(others.percentile(100), 40ms);
}

TEST_P(BusyFile, NorDoRecordsThatStayLockedOnceAdded) {
  Crowd crowd{.program = [this](Mumps& m) {
    const Key record = file.child(add_record(m, file, 200us));
    m.lock({record});
    m.print("locked");
    m.compute(30ms);
    m.unlock({record});
  }};
  measure({&crowd});
  EXPECT_GT(crowd.rate(), 350U);
}

}  // namespace
}  // namespace larch::sim

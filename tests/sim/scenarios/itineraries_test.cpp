#include "sim/scenarios/run_story.h"

// A save reads a table in each of ten globals, which no pointer leads to. Each machine is new to it.
namespace larch::sim {
namespace {

class Itineraries : public RunStory {
 protected:
  static constexpr int kTables = 10;
  static constexpr size_t kMachines = 24;

  void SetUp() override {
    sim::Setup setup = quiet();
    setup.agents = kMachines;
    begin_with(setup);
    clerk = &open(0);
    write_tables("old");
    for (size_t machine = 0; machine < 2; ++machine) ASSERT_GE(save_at(machine).slow_reads, kTables);
  }
  static Key table(int number) { return Key::of(fmt::format("TABLE{}", number), "site"); }
  void write_tables(const std::string& value) {
    Atomic all;
    for (int number = 0; number < kTables; ++number) all.updates.emplace_back(Set{table(number), value});
    ASSERT_TRUE(call(*clerk, all).ok());
  }
  Mumps& signed_on_at(size_t machine) {
    Mumps& job = job_at(machine);
    for (int turn = 0; turn < 2; ++turn) {
      finish(job, [this](Mumps& m) { m.set(a, m.get(a)); });
      run(1s);
    }
    return job;
  }
  // It also reads the chart of a patient of its own.
  Mumps::Program save(size_t patient, int tables = kTables) {
    return [=, this](Mumps& m) {
      seen.clear();
      for (int number = 0; number < tables; ++number) seen += m.get(table(number));
      m.set(Key::of("SAVED", static_cast<int64_t>(patient)),
            m.get(Key::of("PAT", static_cast<int64_t>(patient))));
    };
  }
  Mumps::Counts save_at(size_t machine, int tables = kTables) {
    const Mumps::Counts counts = finish(signed_on_at(machine), save(machine, tables));
    run(100ms);
    return counts;
  }
  uint64_t foretold_at(size_t machine) { return agent(machine).counters().fetches_foretold; }

  Caller* clerk = nullptr;
  std::string seen;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Itineraries, some_seeds());

TEST_P(Itineraries, EachLaterMachineFetchesAllTheTablesAtOnceAndNoOthersChart) {
  for (size_t machine = 2; machine < kMachines; ++machine) {
    EXPECT_LE(save_at(machine).slow_reads, 5) << machine;
    EXPECT_EQ(foretold_at(machine), kTables - 1) << machine;
  }
}

TEST_P(Itineraries, WhatIsNoLongerReadIsSoonNoLongerFetched) {
  for (size_t machine = 2; machine < 6; ++machine) save_at(machine, kTables / 2);
  EXPECT_EQ(foretold_at(2), kTables - 1);
  EXPECT_EQ(foretold_at(5), kTables / 2 - 1);
}

// check_program() judges each read.
TEST_P(Itineraries, AWriteMayMeetTheFetchesAtAnyMoment) {
  for (size_t machine = 2; machine < kMachines; ++machine) {
    Mumps& job = signed_on_at(machine);
    const Pending saving = launch(job, save(machine));
    run(static_cast<int>(machine - 2) * 200us);
    const std::string value = std::to_string(machine % 10);
    write_tables(value);
    ASSERT_TRUE(await(saving).ok());
    finish(job, save(machine));
    EXPECT_EQ(seen, std::string(kTables, value[0]));
  }
  EXPECT_GT(foretold_at(kMachines - 1), 0);
}

TEST_P(Itineraries, NoneTellsOfRangesBeyondTheRights) {
  world().admin().give({.verb = "rights_set", .subject = 2, .rights = "read ^TABLE0,^TABLE1"});
  ASSERT_TRUE(run_until([&] { return world().admin().idle(); }, 5s));
  Mumps& job = job_at(2);
  run(1s);
  finish(job, [](Mumps& m) { m.get(table(0)); });
  run(100ms);
  if (foretold_at(2) > 1) timeline().fail("a hidden range was foretold");
  EXPECT_EQ(foretold_at(2), 1);
}

}  // namespace
}  // namespace larch::sim

#include "sim/scenarios/run_story.h"

// Each patient names a visit, and that names an order. Agent 1 has learnt as much.
namespace larch::sim {
namespace {

class FollowedPointers : public Scenario {
 protected:
  static constexpr int kPatients = 60;

  void SetUp() override {
    sim::Setup setup = quiet();
    setup.weather.latency = 1ms;
    begin(setup);
    writer = &open(0);
    reader = &open(1);
    Atomic all;
    for (int number = 0; number < kPatients; ++number) {
      all.updates.insert(all.updates.end(), {Set{patient(number), fmt::format("x^{}", 2000 + number)},
                                             Set{Key::of("VISIT", 2000 + number, 3000 + number), ""},
                                             Set{order(number), "new"}});
    }
    ASSERT_TRUE(call(*writer, all).ok());
    for (int number = 0; number < 3; ++number) view(number);
  }
  static Key patient(int number) { return Key::of("PAT", 1000 + number * 37 % kPatients); }
  static Key order(int number) { return Key::of("ORDER", 3000 + number, 0); }
  // Says how many of its reads went to a server.
  uint64_t view(int number) {
    run(3s);
    const uint64_t before = agent(1).counters().reads_forwarded;
    call(*reader, Get{patient(number)});
    call(*reader, Order{Key::of("VISIT", 2000 + number, "")});
    call(*reader, Get{order(number)});
    return agent(1).counters().reads_forwarded - before;
  }

  Caller* writer = nullptr;
  Caller* reader = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, FollowedPointers, some_seeds());

TEST_P(FollowedPointers, OneAnswerBringsTheChartUnderEachLeader) {
  EXPECT_EQ(view(10), 1);
  leader().cut_power();
  ASSERT_TRUE(call(*reader, Update(Set{Key::of("OTHER"), ""})).ok());
  EXPECT_EQ(view(20), 1);
}

TEST_P(FollowedPointers, NoRecordIsBroughtPastAWrite) {
  for (int number = 3; number < kPatients; ++number) {
    run(100ms);
    const Pending write = start(*writer, Update(Set{order(number), "signed"}));
    run(number * 100us);
    call(*reader, Get{patient(number)});
    ASSERT_TRUE(await(write).ok());
    call(*reader, Order{Key::of("VISIT", 2000 + number, "")});
    EXPECT_EQ(call(*reader, Get{order(number)}).value, "signed");
  }
  EXPECT_GT(agent(1).counters().records_followed, kPatients / 2);
}

TEST_P(FollowedPointers, NoneIsBroughtFromBeyondTheRights) {
  world().admin().give({.verb = "rights_set", .subject = 1, .rights = "read ^PAT,^VISIT"});
  ASSERT_TRUE(run_until([&] { return world().admin().idle(); }, 5s));
  run(1s);
  const uint64_t before = agent(1).counters().records_followed;
  call(*reader, Get{patient(10)});
  if (agent(1).counters().records_followed > before + 1) timeline().fail("a hidden record was brought");
  EXPECT_EQ(agent(1).counters().records_followed, before + 1);
  EXPECT_EQ(call(*reader, Get{order(10)}).status, Status::denied);
}

class SortedReport : public RunStory {};
INSTANTIATE_TEST_SUITE_P(Seeds, SortedReport, some_seeds());

TEST_P(SortedReport, ItsRecordsAreFetchedAheadAlongItsScratch) {
  constexpr int kRecords = 10'000;
  constexpr int kLines = 200;
  begin_with(quiet());
  Caller& loader = open(1);
  for (int first = 0; first < kRecords; first += 200) {
    Atomic some;
    for (int number = first; number < first + 200; ++number)
      some.updates.emplace_back(Set{Key::of("ORDER", 1000 + number), std::string(2000, 'x')});
    ASSERT_TRUE(call(loader, some).ok());
  }
  const Mumps::Counts counts = finish(job_at(0), [](Mumps& m) {
    const Key sorted = Key::of("TMP", m.job());
    for (int line = 0; line < kLines; ++line)
      m.set(sorted.child(100'000 + line), std::to_string(1000 + line * 1237 % kRecords));
    for (Key at = m.ask(Order{sorted.child("")}).key; !at.empty(); at = m.ask(Order{at}).key)
      m.get(Key::of("ORDER", m.get(at)));
  });
  EXPECT_LT(counts.waits(), 35);
}

}  // namespace
}  // namespace larch::sim

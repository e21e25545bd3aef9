#include <algorithm>

#include "sim/scenarios/scenario.h"

// Short requests that are much work to apply.
namespace larch::sim {
namespace {

class HiddenWork : public Scenario {
 protected:
  static constexpr int64_t kSessions = 24;

  void SetUp() override { begin_with(quiet()); }
  void begin_with(sim::Setup setup) {
    setup.server.large_write_window = 512 << 10;
    setup.server.light_work_window = 256 << 10;
    setup.server.max_unweighed_reads = 32;
    setup.state.small_merge.nodes = 1;
    setup.state.merge_step.nodes = 1;
    setup.server.merge_pause = 1s;
    begin(setup);
    clerk = &open(0);
    for (int64_t session = 0; session < kSessions; ++session) burst.push_back(&open(1));
    run(1s);
  }
  static Key document(int64_t number) { return Key::of("DOC", number); }
  void store_documents(int64_t count, size_t bytes) {
    for (int64_t number = 0; number < count; ++number)
      ASSERT_TRUE(call(*clerk, Update(Set{document(number), std::string(bytes, 'd')})).ok());
    run(100ms);
  }
  // How many of a burst are logged ahead of a later call, while the store is slow.
  int64_t logged_ahead(const std::function<Command(int64_t)>& command_of) {
    leader().stall_store(300ms);
    const auto requests = [&] { return leader().core().counters().requests; };
    const uint64_t before = requests();
    std::vector<Pending> calls;
    for (int64_t session = 0; session < kSessions; ++session)
      calls.push_back(start(*burst.at(static_cast<size_t>(session)), command_of(session)));
    run(200ms);
    const auto logged = static_cast<int64_t>(requests() - before);
    for (const Pending& pending : calls) EXPECT_NE(await(pending).status, Status::unavailable);
    return logged;
  }
  static Atomic all_exist(int64_t count) {
    Atomic group{.updates = {Set{Key::of("SEEN"), "1"}}};
    for (int64_t number = 0; number < count; ++number)
      group.conditions.push_back({document(number), larch::Test::exists});
    return group;
  }
  // Half of the burst's sessions write below 8 documents, call after call, until the groups have their
  // answers.
  void write_beside(const std::vector<Pending>& groups) {
    Atomic notes;
    for (int64_t number = 0; number < 8; ++number)
      notes.updates.emplace_back(Set{document(number).child("note"), "x"});
    std::vector<Pending> writes(kSessions / 2);
    for (const Time end = now() + 5s; !std::ranges::all_of(groups, is_answered); run(50us)) {
      ASSERT_TRUE(now() < end && !failed());
      leader().stall_scouts(10ms);  // So that writes overtake each.
      for (size_t writer = 0; writer < writes.size(); ++writer) {
        if (writes[writer] && !is_answered(writes[writer])) continue;
        writes[writer] = start(*burst[writer], notes);
      }
    }
    for (const Pending& write : writes) EXPECT_TRUE(await(write).ok());
  }

  void keep_up(const std::function<void()>& load, Duration span) {
    for (const Time end = now() + span; now() < end && !failed(); run(500us)) load();
  }
  // False if the groups take over 10 s.
  bool are_answered_beside(const std::vector<Pending>& groups, const std::function<void()>& load) {
    for (const Time end = now() + 10s; !std::ranges::all_of(groups, is_answered); run(500us)) {
      if (now() >= end || failed()) return false;
      load();
    }
    return true;
  }
  template <class Call>
  static void keep_calling(Caller& caller, Pending& last, const Call& next) {
    if (!last || is_answered(last)) last = start(caller, next);
  }
  static Atomic notes_below(int64_t documents, size_t bytes) {
    Atomic notes;
    for (int64_t number = 0; number < documents; ++number)
      notes.updates.emplace_back(Set{document(number).child("note"), std::string(bytes, 'x')});
    return notes;
  }
  static bool is_answered(const Pending& pending) { return pending->has_value(); }

  Caller* clerk = nullptr;
  std::vector<Caller*> burst;
};
INSTANTIATE_TEST_SUITE_P(Seeds, HiddenWork, some_seeds());

TEST_P(HiddenWork, ARunsFewGuessesAwaitAScoutOnlyAfterASlowApply) {
  const auto time_to_test = [&](int64_t guesses) {
    leader().stall_scouts(200ms);
    const Time began = now();
    const Commit commit{.guesses = all_exist(guesses).conditions, .is_of_run = true};
    EXPECT_EQ(call(*clerk, commit).status, Status::conflict);
    return now() - began;
  };
  EXPECT_LT(time_to_test(2), 100ms);
  EXPECT_GT(time_to_test(100), 100ms);
  leader().stall_store(50ms);
  time_to_test(2);
  EXPECT_GT(time_to_test(2), 100ms);
  run(5s);
  EXPECT_LT(time_to_test(2), 100ms);
}

TEST_P(HiddenWork, GroupsThatPadMuchTakeTurns) {
  const auto pads = [](int64_t session) {
    Atomic group;
    for (int64_t number = 0; number < 2; ++number)
      group.updates.emplace_back(SetExtract{Key::of("NEW", session, number), "x", 300'000, 300'000});
    return group;
  };
  EXPECT_LE(logged_ahead(pads), 2);
}

TEST_P(HiddenWork, SoDoManyThatAreEachALittleLighter) {
  const auto pads = [](int64_t session) {
    return Update(SetExtract{Key::of("NEW", session), "x", 200'000, 200'000});
  };
  EXPECT_LE(logged_ahead(pads), 6);
}

TEST_P(HiddenWork, AndGroupsThatTestALongValueWhichTheyAllChange) {
  store_documents(1, 300'000);
  const auto tests = [](int64_t /*session*/) {
    return Atomic{{{document(0), larch::Test::no_value}}, {Set{document(0), "short"}}};
  };
  EXPECT_LE(logged_ahead(tests), 6);
}

TEST_P(HiddenWork, AndShortSetsIntoARunningMerge) {
  store_documents(kSessions, 300'000);
  ASSERT_TRUE(call(*clerk, Merge{Key::of("OLD"), Key::of("DOC")}).ok());
  EXPECT_LE(logged_ahead([](int64_t session) { return Update(Set{document(session), "short"}); }), 6);
}

TEST_P(HiddenWork, EvenIfThatMergeHasYetToApply) {
  store_documents(kSessions, 300'000);
  leader().stall_store(300ms);
  start(*clerk, Merge{Key::of("OLD"), Key::of("DOC")});
  run(50ms);
  EXPECT_LE(logged_ahead([](int64_t session) { return Update(Set{document(session), "short"}); }), 6);
}

TEST_P(HiddenWork, ConditionsThatAreSlowToTestTwiceRunningAreRefused) {
  store_documents(1, 10);
  leader().stall_scouts(300ms);
  EXPECT_TRUE(call(*clerk, all_exist(1)).ok());
  const std::vector<Pending> groups{start(*clerk, all_exist(1))};
  ASSERT_TRUE(are_answered_beside(groups, [&] { leader().stall_scouts(300ms); }));
  EXPECT_EQ(await(groups[0]).status, Status::limit);
}

TEST_P(HiddenWork, CostlyConditionsAreTested) {
  store_documents(8, 300'000);
  EXPECT_TRUE(call(*clerk, all_exist(8)).ok());
  const Result failed = call(*clerk, all_exist(9));
  EXPECT_EQ(failed.status, Status::condition_failed);
  EXPECT_EQ(failed.number, 8U);
}

TEST_P(HiddenWork, AWriteThatTheScoutMissedCounts) {
  store_documents(8, 300'000);
  leader().stall_store(300ms);
  const Pending kill = start(*burst[0], Update(Kill{document(5)}));
  run(50ms);
  const Result failed = call(*clerk, all_exist(8));
  EXPECT_EQ(failed.status, Status::condition_failed);
  EXPECT_EQ(failed.number, 5U);
}

TEST_P(HiddenWork, AndOneThatLeavesTheConditionsTrueDoesNoHarm) {
  store_documents(8, 300'000);
  leader().stall_store(300ms);
  Atomic notes;
  for (int64_t number = 0; number < 8; ++number)
    notes.updates.emplace_back(Set{document(number).child("note"), ""});
  start(*burst[0], notes);
  run(20ms);
  const Pending group = start(*clerk, all_exist(8));
  EXPECT_TRUE(await(group).ok());
}

TEST_P(HiddenWork, SteadyWritesInTheirRangeOnlyDelayGroups) {
  store_documents(8, 300'000);
  const Atomic group = all_exist(8);
  std::vector<Pending> groups;
  for (size_t session = kSessions / 2; session < kSessions; ++session)
    groups.push_back(start(*burst[session], group));
  write_beside(groups);
  for (const Pending& pending : groups) EXPECT_EQ(await(pending).status, Status::ok);
}

TEST_P(HiddenWork, AndAWriteAmongThemThatChangesTheAnswerCounts) {
  store_documents(8, 300'000);
  Atomic adds = all_exist(8);
  adds.conditions.push_back({document(8), larch::Test::absent});
  adds.updates = {Set{document(8), "new"}};
  std::vector<Pending> groups;
  for (size_t session = kSessions / 2; session < kSessions; ++session)
    groups.push_back(start(*burst[session], adds));
  write_beside(groups);
  const auto count = [&](Status status) {
    return std::ranges::count(groups, status, [&](const Pending& each) { return await(each).status; });
  };
  EXPECT_EQ(count(Status::ok), 1);
  EXPECT_EQ(count(Status::condition_failed), kSessions / 2 - 1);
}

// The notes come too seldom to overtake a scout, but more often than the groups' turns.
TEST_P(HiddenWork, GroupsThatAreOvertakenWhileTheyAwaitTheirTurnsComeThrough) {
  store_documents(8, 300'000);
  leader().slow_disk(10ms);
  std::vector<Pending> scans(12);
  Pending note;
  Time next_note = now();
  const auto load = [&] {
    for (size_t loader = 0; loader < scans.size(); ++loader)
      keep_calling(*burst[loader], scans[loader], Update(Set{Key::of("SCAN"), std::string(270'000, 's')}));
    if (now() < next_note) return;
    next_note = now() + 60ms;
    keep_calling(*clerk, note, notes_below(8, 1));
  };
  keep_up(load, 30ms);
  Atomic group = all_exist(8);
  group.updates = {Set{Key::of("SEEN"), std::string(10'000, 'x')}};
  const std::vector<Pending> groups{start(*burst[22], group), start(*burst[23], group)};
  ASSERT_TRUE(are_answered_beside(groups, load));
  for (const Pending& pending : groups) EXPECT_EQ(await(pending).status, Status::ok);
}

// Here the writes in their range take turns too, so some are always on their way.
TEST_P(HiddenWork, SoDoManyGroupsBesideLargeWritesInTheirRange) {
  store_documents(8, 300'000);
  leader().slow_disk(10ms);
  std::vector<Pending> notes(6);
  std::vector<int> written(notes.size());
  const auto load = [&] {
    for (size_t writer = 0; writer < notes.size(); ++writer) {
      if (notes[writer] && is_answered(notes[writer])) ++written[writer];
      keep_calling(*burst[writer], notes[writer], notes_below(8, 35'000));
    }
  };
  keep_up(load, 200ms);
  std::ranges::fill(written, 0);
  Atomic group = all_exist(8);
  group.updates = {Set{document(0).child("seen"), std::string(10'000, 'x')}};
  std::vector<Pending> groups;
  for (size_t session = kSessions / 2; session < kSessions; ++session)
    groups.push_back(start(*burst[session], group));
  ASSERT_TRUE(are_answered_beside(groups, load));
  for (const Pending& pending : groups) EXPECT_EQ(await(pending).status, Status::ok);
  EXPECT_GE(std::ranges::min(written), 4) << "the groups starve no writer";
}

TEST_P(HiddenWork, AndAGroupThatIsOvertakenWhileItAwaitsARecall) {
  store_documents(8, 300'000);
  Caller& terminal = open(0);
  ASSERT_TRUE(call(*clerk, Update(Set{Key::of("SEEN"), "0"})).ok());
  // The terminal has the time to cache the node again before each new try.
  for (ServerProcess& server : world().servers()) {
    world().network().shape(server, agent(0), {.delay = 60ms});
    world().network().shape(server, agent(1), {.delay = 200ms});
  }
  Pending poll;
  Time next_note = now();
  const auto load = [&] {
    keep_calling(terminal, poll, Read(Get{Key::of("SEEN")}));
    if (now() < next_note) return;
    next_note = now() + 50ms;
    start(*clerk, notes_below(8, 1));
  };
  keep_up(load, 1s);
  const std::vector<Pending> groups{start(*burst[0], all_exist(8))};
  ASSERT_TRUE(are_answered_beside(groups, load));
  EXPECT_EQ(await(groups[0]).status, Status::ok);
}

TEST_P(HiddenWork, SmallMergesPassLargeWritesThoughTheirScoutsWereSlow) {
  std::vector<Caller*> terminals(8);  // On another agent, whose link the large writes don't fill.
  std::ranges::generate(terminals, [this] { return &open(0); });
  run(1s);
  leader().slow_disk(20ms);
  std::vector<Pending> writes(16);
  for (size_t writer = 0; writer < writes.size(); ++writer) {
    const Key key = document(static_cast<int64_t>(writer));
    writes[writer] = start(*burst[writer], Update(Set{key, std::string(600'000, 'd')}));
  }
  run(100ms);
  leader().stall_scouts(20ms);
  const Merge copy{.destination = Key::of("COPY"), .source = Key::of("NONE")};
  std::vector<Pending> merges(terminals.size());
  std::ranges::transform(terminals, merges.begin(), [&](Caller* each) { return start(*each, copy); });
  for (const Pending& merge : merges) EXPECT_TRUE(await(merge).ok());
  EXPECT_LT(std::ranges::count_if(writes, is_answered), 8);
  for (const Pending& write : writes) EXPECT_TRUE(await(write).ok());
}

// Many sessions send groups with costly conditions, beside a pipeline whose writes each need a scout.
class PipelineAmongGroups : public HiddenWork {
 protected:
  void SetUp() override {
    HiddenWork::SetUp();
    store_documents(8, 300'000);
    leader().slow_disk(10ms);
    group.updates = {Set{Key::of("SEEN"), std::string(10'000, 'x')}};
    keep_up([this] { load(); }, 300ms);
    committed = 0;
  }
  void load() {
    leader().stall_scouts(1ms);
    for (size_t session = 0; session < groups.size(); ++session) {
      if (groups[session] && is_answered(groups[session])) ++committed;
      keep_calling(*burst[session], groups[session], group);
    }
    keep_calling(*burst[22], note, notes_below(8, 1));
  }
  Pending start_piece() { return start(*clerk, Update(SetPiece{document(0).child("list"), "x", "^", 2, 2})); }

  Atomic group = all_exist(8);
  std::vector<Pending> groups = std::vector<Pending>(22);
  Pending note;
  int committed = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, PipelineAmongGroups, some_seeds());

TEST_P(PipelineAmongGroups, DoesNotWaitForOneAtEachWrite) {
  std::vector<Pending> pieces(60);
  std::ranges::generate(pieces, [this] { return start_piece(); });
  ASSERT_TRUE(are_answered_beside(pieces, [this] { load(); }));
  for (const Pending& piece : pieces) EXPECT_TRUE(await(piece).ok());
  EXPECT_LT(committed, std::ssize(pieces));
}

TEST_P(PipelineAmongGroups, NorDoesAnEndlessOneStarveTheGroups) {
  std::vector<Pending> pieces(60);
  keep_up(
      [&] {
        load();
        for (Pending& piece : pieces) {
          if (!piece || is_answered(piece)) piece = start_piece();
        }
      },
      1s);
  EXPECT_GT(committed, 50);
}

// Writes in a group's range take turns, so a long queue of them is always waiting.
class QueueInAGroupsRange : public HiddenWork {
 protected:
  // How many of those writes are answered during the longest wait of a small one in the same range.
  int most_passing_a_small_write(const std::function<Command(int64_t)>& write_of) {
    store_documents(8, 300'000);
    leader().slow_disk(20ms);
    std::vector<Pending> writes(kSessions - 2);
    Pending flag;
    int passing = 0;
    int most = 0;
    const auto load = [&] {
      leader().stall_scouts(5ms);
      for (size_t writer = 0; writer < writes.size(); ++writer) {
        if (writes[writer] && !is_answered(writes[writer])) continue;
        if (writes[writer]) most = std::max(most, ++passing);
        writes[writer] = start(*burst[writer], write_of(static_cast<int64_t>(writer)));
      }
      if (flag && is_answered(flag)) passing = 0;
      keep_calling(*clerk, flag, notes_below(8, 1));
    };
    keep_up(load, 300ms);
    most = 0;
    const std::vector<Pending> groups{start(*burst[22], all_exist(8)), start(*burst[23], all_exist(8))};
    EXPECT_TRUE(are_answered_beside(groups, load));
    for (const Pending& group : groups) EXPECT_EQ(await(group).status, Status::ok);
    for (const Pending& write : writes) EXPECT_TRUE(await(write).ok());
    return most;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, QueueInAGroupsRange, some_seeds());

TEST_P(QueueInAGroupsRange, SmallWritesDoNotWaitForAllTheLargeOnes) {
  const auto text = [](int64_t writer) {
    return Update(Set{document(writer % 8).child("text"), std::string(270'000, 't')});
  };
  EXPECT_LT(most_passing_a_small_write(text), kSessions / 2);
}

TEST_P(QueueInAGroupsRange, NorForShortOnesThatProveHeavy) {
  const auto pad = [](int64_t writer) {
    return Update(SetExtract{document(writer % 8).child("text"), "x", 300'000, 300'000});
  };
  EXPECT_LT(most_passing_a_small_write(pad), kSessions / 2);
}

// The leader's store is stalled, so nothing that takes turns leaves the queue.
class FullQueue : public HiddenWork {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.server.max_held_bytes = 512 << 10;
    begin_with(setup);
  }
  void fill_with(const Command& command, size_t depth) {
    leader().stall_store(400ms);
    for (Caller* caller : burst) {
      for (size_t sent = 0; sent < depth; ++sent) flood.push_back(start(*caller, command));
    }
    run(150ms);
    ASSERT_GT(leader().core().counters().refusals, 0U);
  }
  // Only the clerk is heard from here on, so that the counters speak of it alone.
  void expect_no_refusal_of(const Command& command) {
    cut_both_ways(agent(1), leader());
    run(10ms);
    const uint64_t before = leader().core().counters().refusals;
    const Pending pending = start(*clerk, command);
    run(20ms);
    EXPECT_EQ(leader().core().counters().refusals, before);
    EXPECT_TRUE(await(pending).ok());
    for (const Pending& each : flood) EXPECT_TRUE(await(each, 30s).ok());
  }

  const Update piece = SetPiece{Key::of("PAT"), "x", "^", 2, 2};
  const Update scan = Set{Key::of("SCAN"), std::string(100'000, 's')};
  const Update pad = SetExtract{Key::of("PAD"), std::string(7000, 'p'), 300'000, 300'000};
  std::vector<Pending> flood;
};
INSTANTIATE_TEST_SUITE_P(Seeds, FullQueue, some_seeds());

TEST_P(FullQueue, OfLargeWritesHasRoomForASmallOneThatNeedsAScout) {
  fill_with(scan, 1);
  expect_no_refusal_of(piece);
}

TEST_P(FullQueue, SoHasOneOfPipelinesOfSmallWrites) {
  fill_with(pad, 4);
  expect_no_refusal_of(piece);
}

TEST_P(FullQueue, WhichLeaveLargeWritesTheirRoomToo) {
  fill_with(pad, 4);
  expect_no_refusal_of(scan);
}

TEST_P(HiddenWork, ASlowGroupDoesNotHoldUpWritesInItsRange) {
  store_documents(8, 300'000);
  const Key log = Key::of("LOG");
  ASSERT_TRUE(call(*clerk, Update(Set{log, "1"})).ok());
  Atomic group = all_exist(8);
  group.conditions.push_back({log, larch::Test::exists});
  const std::vector<Pending> groups{start(*clerk, group)};
  Pending note;
  Pending line;
  Time asked = now();
  Duration longest{};
  ASSERT_TRUE(are_answered_beside(groups, [&] {
    leader().stall_scouts(200ms);
    keep_calling(*burst[0], note, notes_below(8, 1));
    if (line && is_answered(line)) asked = now();
    longest = std::max(longest, now() - asked);
    keep_calling(*burst[1], line, Update(Set{log.child("line"), "x"}));
  }));
  EXPECT_EQ(await(groups[0]).status, Status::ok);
  EXPECT_LT(longest, 100ms);
}

class LowLimit : public HiddenWork {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.state.max_atomic_output = 1 << 20;
    begin_with(setup);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LowLimit, some_seeds());

TEST_P(LowLimit, AGroupIsNotOverItIfAWriteThatTheScoutMissedShortensWhatItReads) {
  store_documents(4, 300'000);
  Atomic group{.conditions = {{Key::of("NONE"), larch::Test::absent}}};  // So that it is scouted.
  for (int64_t number = 0; number < 4; ++number)
    group.conditions.push_back({document(number), larch::Test::has_value});
  leader().stall_store(300ms);
  start(*clerk, Update(Set{document(0), "short"}));
  run(50ms);
  EXPECT_EQ(call(*clerk, group).status, Status::ok);
}

class HiddenWorkInEscrow : public HiddenWork {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.weather.latency = 2ms;
    begin_with(setup);
  }
  uint64_t deposits() {
    uint64_t all = 0;
    for (ServerProcess& server : world().servers())
      all += server.running() ? server.core().counters().deposits : 0;
    return all;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, HiddenWorkInEscrow, some_seeds());

TEST_P(HiddenWorkInEscrow, ACostlyGroupOutlivesTheLeader) {
  store_documents(8, 300'000);
  run(2s);
  ASSERT_TRUE(leader().raft().escrow().id);
  isolate(leader());
  const uint64_t before = deposits();
  const Pending group = start(*clerk, all_exist(8));
  run(20ms);
  ASSERT_GT(deposits(), before);
  EXPECT_EQ(await(group).status, Status::ok);
}

// The test of a missing node may unpack a long neighbour, which no replica can count.
TEST_P(HiddenWorkInEscrow, AKeeperHoldsFewConditions) {
  const auto tests_missing_nodes = [](int64_t session) {
    Atomic group{.updates = {Set{Key::of("SEEN", session), "1"}}};
    for (int64_t number = 0; number < 255; ++number)
      group.conditions.push_back({document(number), larch::Test::absent});
    return group;
  };
  keep_writing(*clerk, 1s);
  for (int round = 0; round < 8; ++round) {
    const uint64_t before = deposits();
    ASSERT_TRUE(call(*clerk, tests_missing_nodes(round)).ok());
    run(300ms);
    ASSERT_EQ(deposits(), before + 1) << "those that have applied leave room";
  }
  isolate(leader());
  const uint64_t before = deposits();
  std::vector<Pending> calls;
  for (Caller* caller : burst) calls.push_back(start(*caller, tests_missing_nodes(std::ssize(calls))));
  run(50ms);
  EXPECT_EQ(deposits() - before, 4U);
  for (const Pending& pending : calls) EXPECT_TRUE(await(pending).ok());
}

// A new leader would test them all in one entry.
TEST_P(HiddenWorkInEscrow, DepositsThatQueueForLongScoutsShutIt) {
  store_documents(3, 300'000);
  ASSERT_TRUE(call(*clerk, Update(Set{Key::of("SEEN"), "0"})).ok());
  run(2s);
  ASSERT_TRUE(leader().raft().escrow().id);
  std::vector<Pending> calls;
  for (Caller* caller : burst) calls.push_back(start(*caller, all_exist(3)));
  for (const Pending& pending : calls) EXPECT_TRUE(await(pending).ok());
  run(100ms);
  EXPECT_FALSE(leader().raft().escrow().id);
  keep_writing(*clerk, 3s);
  EXPECT_TRUE(leader().raft().escrow().id);
}

}  // namespace
}  // namespace larch::sim

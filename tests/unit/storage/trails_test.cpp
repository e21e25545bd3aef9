#include "storage/gaps/trails.h"

#include <gtest/gtest.h>
#include <rocksdb/perf_context.h>

#include "storage/rocks/rocks_store.h"
#include "unit/state/driver.h"
#include "unit/storage/scratch.h"

namespace larch::storage {
namespace {

using namespace std::string_literals;
using enum Trails::Ground;
using Stretch = Trails::Stretch;

class TrailsTest : public testing::Test {
 protected:
  void write(const state::Changes& changes, Duration at = {}) {
    trails_.begin_write(Instant{at}, changes);
    trails_.end_write();
  }
  void learn(const Span& span, Trails::Ground ground = deleted) {
    Trails::Watch(trails_, span).found_empty(span, ground);
  }
  std::string jump(std::string_view from) {
    const Stretch stretch = trails_.ahead_of(from, trails_.edition());
    return stretch.ground == untrodden ? "none" : stretch.edge;
  }

  Trails trails_{4};
};

TEST_F(TrailsTest, AWriteTakesFromARunOnlyTheKeysThatItSets) {
  learn({"b", "y"});
  write({.nodes = {{"b", "set"}, {"f", "set"}, {"k", std::nullopt}, {"t", "set"}}});
  for (const auto* set : {"b", "f", "t"}) EXPECT_EQ(jump(set), "none");
  EXPECT_EQ(jump("b\0"s), "f");
  EXPECT_EQ(jump("f\0"s), "t");
  EXPECT_EQ(jump("t\0"s), "y");
  EXPECT_EQ(trails_.behind("t", trails_.edition()), (Stretch{deleted, "f\0"s}));
  EXPECT_EQ(trails_.behind("t\0"s, trails_.edition()), (Stretch{untrodden, "t"}));
}

TEST_F(TrailsTest, ABareRunGoesWholeOnceAKeyIsSetInIt) {
  learn({"b", "h"}, bare);
  learn({"m", "p"}, bare);
  learn({"s", "w"}, bare);
  learn({"t", "u"}, deleted);
  write({.nodes = {{"d", "set"}, {"n", std::nullopt}, {"v", "set"}}});
  EXPECT_EQ(trails_.ahead_of("b", trails_.edition()), (Stretch{untrodden, "m"}));
  EXPECT_EQ(jump("m"), "p");
  EXPECT_EQ(jump("s"), "v");
}

TEST_F(TrailsTest, WhatIsSetWhileAScoutIsOutIsLeftOutOfItsRun) {
  const state::Changes in_progress{.nodes = {{"t", "set"}}};
  trails_.begin_write({}, in_progress);
  Trails::Watch watch(trails_, {"a", "z"});
  trails_.end_write();
  write({.nodes = {{"d", "set"}}});
  watch.found_empty({"b", "y"}, deleted);
  EXPECT_EQ(jump("b"), "d");
  EXPECT_EQ(jump("e"), "t");
  EXPECT_EQ(jump("u"), "y");
}

TEST_F(TrailsTest, AViewKeepsTheRunsOfItsEditionAndGetsNoNewerOne) {
  learn({"b", "d"});
  const uint64_t older = trails_.edition();
  learn({"b", "d"});
  learn({"m", "p"});
  EXPECT_EQ(trails_.ahead_of("b", older), (Stretch{deleted, "d"}));
  EXPECT_EQ(trails_.ahead_of("m", older), (Stretch{untrodden, "p"}));
}

TEST_F(TrailsTest, OnlyTheNewestRunsAreKept) {
  for (char letter = 'a'; letter <= 'i'; ++letter) learn({{letter}, {letter, 'z'}});
  EXPECT_EQ(jump("d"), "none");
  EXPECT_EQ(jump("e"), "ez");
}

TEST_F(TrailsTest, ARunLastsItsLifeAndThenGoes) {
  learn({"b", "y"});
  write({}, 0s);
  write({}, Trails::kLeastLife - 1ms);
  EXPECT_EQ(jump("b"), "y");
  for (const int lives : {1, 2}) write({}, lives * Trails::kLeastLife);
  EXPECT_EQ(trails_.edition(), 0);
}

// A run guesses that the record which it adds is absent, so a scout has found each new one empty.
TEST(NewRecords, AreReadWithOneSeek) {
  Scratch scratch;
  RocksStore store(scratch / "store", {.create = true});
  constexpr int64_t kRecords = 20;
  constexpr int64_t kFields = 10;
  for (int64_t record = 0; record < kRecords; ++record) {
    ASSERT_FALSE(store.scout(Span::subtree(Key::of("VISIT", record)))->seek(""));
    state::Changes added;
    for (int64_t field = 0; field < kFields; ++field)
      added.nodes[Key::of("VISIT", record, field).bytes] = "1";
    store.write(added);
  }
  rocksdb::SetPerfLevel(rocksdb::PerfLevel::kEnableCount);
  rocksdb::get_perf_context()->Reset();
  const auto cursor = store.cursor(Span::subtree(Key::of("VISIT")));
  int64_t nodes = 0;
  for (bool found = cursor->seek(""); found; found = cursor->next()) ++nodes;
  EXPECT_EQ(nodes, kRecords * kFields);
  EXPECT_EQ(rocksdb::get_perf_context()->seek_on_memtable_count, 1);
}

// Each chart has one node, and then this many deleted ones: fewer or more than a seek gives up at.
class PurgedCharts : public testing::TestWithParam<int64_t> {
 protected:
  static constexpr int64_t kCharts = 1500;
  static constexpr uint64_t kMostSteps = kCharts;  // Without a scout, that many times the parameter.

  PurgedCharts() {
    state::Changes purged;
    for (int64_t chart = 0; chart < kCharts; ++chart) {
      purged.nodes[Key::of("PAT", chart).bytes] = "name";
      for (int64_t note = 0; note < GetParam(); ++note) purged.nodes[Key::of("PAT", chart, 1, note).bytes];
    }
    driver_.apply({{state::kAttachment, state::RaiseFormat{state::kNewestFormat}}});
    client_ = driver_.open();
    store_.write(purged);
  }

  // Over deleted keys, by this thread.
  static uint64_t steps_in(const std::function<void()>& work) {
    rocksdb::SetPerfLevel(rocksdb::PerfLevel::kEnableCount);
    rocksdb::get_perf_context()->Reset();
    work();
    return rocksdb::get_perf_context()->internal_delete_skipped_count;
  }
  uint64_t steps_to_apply(const Command& command, Status expected = Status::ok) {
    driver_.machine().scout({command}, 1);
    return steps_in([&] { EXPECT_EQ(driver_.status(client_, command), expected); });
  }

  Scratch scratch_;
  RocksStore store_{scratch_ / "store", {.create = true, .most_gaps = 1}};
  state::Driver driver_{{}, &store_};
  state::Client client_;
};

TEST_P(PurgedCharts, ScoutedConditionsStepOverFewDeletedKeys) {
  Atomic group;
  for (int64_t chart = 0; chart < kCharts; ++chart)
    group.conditions.push_back({Key::of("PAT", chart, 1), larch::Test::absent});
  EXPECT_LT(steps_to_apply(group), kMostSteps);
}

TEST_P(PurgedCharts, AScoutedMergeAndItsStepsStepOverFew) {
  EXPECT_LT(steps_to_apply(Merge{Key::of("COPY"), Key::of("PAT")}), kMostSteps);
  EXPECT_LT(steps_in([&] { driver_.finish_merges(); }), kMostSteps);
  EXPECT_EQ(driver_.get(Key::of("COPY", kCharts - 1)), "name");
}

TEST_P(PurgedCharts, AScoutedKillOfAMergesSourceStepsOverFew) {
  ASSERT_TRUE(driver_.call(client_, Merge{Key::of("COPY"), Key::of("PAT")}).ok());
  EXPECT_LT(steps_to_apply(Update(Kill{Key::of("PAT")}), Status::retry), kMostSteps);
}

INSTANTIATE_TEST_SUITE_P(Runs, PurgedCharts, testing::Values(50, 200));

}  // namespace
}  // namespace larch::storage

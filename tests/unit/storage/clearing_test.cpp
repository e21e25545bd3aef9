#include "storage/rocks/clearing.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "storage/rocks/rocks_store.h"
#include "unit/storage/scratch.h"

namespace larch::storage {
namespace {

// Subtrees are killed just after they were written, as a scratch copy of a chart is.
class FreshKills : public testing::Test {
 protected:
  Span write_subtree(uint64_t nodes) {
    const std::string root = fmt::format("K{:04}", ++subtrees_);
    rocksdb::WriteBatch batch;
    for (uint64_t node = 0; node < nodes; ++node)
      engine_.check(batch.Put(fmt::format("{}{:08}", root, node), ""));
    engine_.write(batch);
    return {root, root + '\xff'};
  }
  // Returns the number of point deletes.
  size_t kill(const Span& span) {
    const std::vector<Span> spans{span};
    rocksdb::WriteBatch batch;
    const size_t point_deletes = clearing_.add(now_, spans, batch).front().point_deletes;
    engine_.write(batch);
    clearing_.after_write(now_);
    return point_deletes;
  }
  void pass(Duration time) {
    now_ += time;
    clearing_.after_write(now_);
  }
  uint64_t entries_in_memtable() {
    uint64_t entries = 0;
    EXPECT_TRUE(engine_.db().GetIntProperty(rocksdb::DB::Properties::kNumEntriesActiveMemTable, &entries));
    return entries;
  }

 private:
  const Scratch scratch_;
  const StoreOptions options_{.create = true};
  Engine engine_{scratch_ / "store", options_};
  Clearing clearing_{engine_, options_.most_point_deletes};
  Instant now_ = BootClock::now();
  int subtrees_ = 0;
};

TEST_F(FreshKills, ALargeOneLeavesNoKeysToCrawlOverAndThoseSoonAfterItShareAFlush) {
  EXPECT_EQ(kill(write_subtree(10'000)), 0);
  EXPECT_LT(entries_in_memtable(), 10);
  for (int more = 0; more < 3; ++more) {
    pass(50ms);
    EXPECT_EQ(kill(write_subtree(10'000)), 0);
  }
  EXPECT_GT(entries_in_memtable(), 30'000);
  pass(100ms);
  EXPECT_EQ(entries_in_memtable(), 0);
}

TEST(ManyKills, InOneWriteAreNotReadOnceItHasTakenTooLong) {
  const Scratch scratch;
  Engine engine(scratch / "store", {.create = true});
  std::vector<Span> spans(1000);
  for (size_t at = 0; at < spans.size(); ++at) spans[at] = Span::node({fmt::format("K{:04}", at)});
  const auto range_deletes_within = [&](Duration patience) {
    rocksdb::WriteBatch batch;
    const auto cleared = Clearing(engine, 1000, patience).add(BootClock::now(), spans, batch);
    return std::ranges::count(cleared, true, &Clearing::Cleared::by_range);
  };
  EXPECT_EQ(range_deletes_within(1h), 0);
  EXPECT_EQ(range_deletes_within(0s), 1000 - 256);
}

TEST_F(FreshKills, AHugeOneDoesNotWaitToShareAFlush) {
  kill(write_subtree(10'000));
  kill(write_subtree(300'000));
  EXPECT_LT(entries_in_memtable(), 10);
}

TEST_F(FreshKills, PointDeletesAreRationedByTime) {
  size_t point_deletes = 0;
  for (int chart = 0; chart < 100; ++chart) {
    point_deletes += kill(write_subtree(3000));
    pass(10ms);
  }
  EXPECT_GT(point_deletes, 50'000);
  EXPECT_LT(point_deletes, 135'000);
}

}  // namespace
}  // namespace larch::storage

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "storage/rocks/engine.h"
#include "unit/storage/scratch.h"

namespace larch::storage {
namespace {

TEST(DiskSpace, TheFeedKeepsAShareOfAFullDisk) {
  const DiskSpace full{.capacity = 1'000'000'000'000};
  EXPECT_EQ(full.room_for_kept_log(1 << 20), 0U);
  EXPECT_EQ(full.room_for_changes(1 << 20), 20'000'000'000U);
}

// A store of 1 MiB tables, whose compactions have fallen behind a load of many ranges at once.
class CompactionSpace : public testing::Test {
 protected:
  static constexpr uint64_t kLoadedTables = 72;  // The most, so that the base level stays the same.
  static constexpr uint64_t kWaitingTables = 64;
  static constexpr uint64_t kBytesInFlush = 900'000;

  CompactionSpace() {
    engine.check(engine.db().SetOptions({{"disable_auto_compactions", "true"}}));
    flush_tables(kLoadedTables);
    compact_all();
    flush_tables(kWaitingTables);
  }

  void flush_tables(uint64_t count) {
    std::string value(1000, ' ');
    for (uint64_t table = 0; table < count; ++table) {
      rocksdb::WriteBatch batch;
      for (uint64_t node = 0; node < kBytesInFlush / value.size(); ++node) {
        for (char& byte : value) byte = static_cast<char>(random_());
        engine.check(batch.Put(fmt::format("K{:02}.{:08}", node % 16, nodes_++), value));
      }
      engine.write(batch);
      engine.check(engine.db().Flush({}));
    }
    engine.check(engine.db().PauseBackgroundWork());  // Waits for the flush's listener.
    engine.check(engine.db().ContinueBackgroundWork());
  }

  void compact_all() { engine.check(engine.db().CompactRange({}, nullptr, nullptr)); }

  void merge_level0_into_base_level() {
    rocksdb::ColumnFamilyMetaData store;
    engine.db().GetColumnFamilyMetaData(&store);
    std::vector<std::string> tables;
    for (const rocksdb::SstFileMetaData& table : store.levels[0].files) tables.push_back(table.name);
    rocksdb::CompactionOptions options;
    options.output_file_size_limit = 1 << 20;
    const auto base_level = static_cast<int>(property(rocksdb::DB::Properties::kBaseLevel));
    engine.check(engine.db().CompactFiles(options, tables, base_level));
    flush_tables(1);
  }

  uint64_t reserve_without_log() const {
    DiskSpace space = engine.space();
    space.capacity = 0;
    return space.reserve();
  }

  uint64_t property(const std::string& name) const {
    uint64_t value = 0;
    engine.db().GetIntProperty(name, &value);
    return value;
  }

  const Scratch scratch;
  Engine engine{scratch / "store", {.memory_bytes = 16 << 20, .create = true}};

 private:
  std::mt19937 random_{1};
  uint64_t nodes_ = 0;
};

TEST_F(CompactionSpace, TheReserveCoversABacklogWhileItLasts) {
  EXPECT_GE(reserve_without_log(), kWaitingTables * kBytesInFlush);
  merge_level0_into_base_level();
  EXPECT_GE(reserve_without_log(), kWaitingTables * kBytesInFlush);
  compact_all();
  flush_tables(1);
  EXPECT_LT(reserve_without_log(), kWaitingTables * kBytesInFlush);
}

TEST_F(CompactionSpace, ABacklogCanBeWorkedOffOneCompactionAtATime) {
  merge_level0_into_base_level();
  engine.compact_one_at_a_time(true);
  const auto limiter = engine.db().GetOptions().compaction_thread_limiter;
  engine.check(engine.db().SetOptions({{"disable_auto_compactions", "false"}}));
  int most_at_once = 0;
  for (; property(rocksdb::DB::Properties::kCompactionPending) > 0; std::this_thread::yield()) {
    most_at_once = std::max(most_at_once, limiter->GetOutstandingTask());
  }
  EXPECT_LE(most_at_once, 1);
}

TEST(DiskSpace, RunningCompactionsGetMoreRoomOnlyBeyondTheReserve) {
  constexpr uint64_t kGiB = 1 << 30;
  DiskSpace space{.capacity = 100 * kGiB, .stored = 50 * kGiB, .table_bytes = 64 << 20};
  space.free = space.reserve();
  const uint64_t ordinary = space.room_for_compactions(0);
  EXPECT_EQ(space.room_for_compactions(ordinary), ordinary);
  space.free += 32 * kGiB;
  EXPECT_EQ(space.room_for_compactions(0), 8 * kGiB);
  EXPECT_EQ(space.room_for_compactions(10 * kGiB), 10 * kGiB + ordinary);
  EXPECT_LT(space.room_for_compactions(40 * kGiB), space.free);
}

TEST(DiskSpace, IsTightBeforeItIsShortAndNeitherWithRoom) {
  DiskSpace space{.capacity = uint64_t{25} << 30, .stored = uint64_t{10} << 30, .table_bytes = 64 << 20};
  space.free = space.capacity - space.stored;
  EXPECT_FALSE(space.is_tight());
  space.free = space.reserve() * 3 / 2;
  EXPECT_TRUE(space.is_tight());
  EXPECT_FALSE(space.is_short(/*was_short=*/true));
}

}  // namespace
}  // namespace larch::storage

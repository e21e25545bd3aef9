#include <gtest/gtest.h>
#include <malloc.h>

#include <latch>
#include <random>
#include <thread>

#include "storage/checkpoint/mending.h"
#include "storage/rocks/engine.h"
#include "storage/rocks/rocks_options.h"
#include "storage/rocks/rocks_store.h"
#include "unit/storage/scratch.h"
#include "unit/storage/sync_hook.h"

namespace larch::storage {
namespace {

class Room : public testing::Test {
 protected:
  static constexpr uint64_t kMemoryBytes = 64 << 20;
  // A day is killed by a range delete, and is too small to be reclaimed by itself.
  static constexpr int64_t kNodesInDay = 100;
  static constexpr uint64_t kDayBytes = kNodesInDay * 1000;
  static constexpr int64_t kDays = 60;
  static constexpr std::array kGlobals{"A", "B", "C", "D", "E", "F"};

  Room() { reopen(); }

  void reopen() {
    store.reset();
    store.emplace(scratch / "store", StoreOptions{.memory_bytes = kMemoryBytes,
                                                  .create = true,
                                                  .most_point_deletes = 10,
                                                  .bytes_worth_reclaiming = 5 * kDayBytes});
  }
  void write(const std::string& global, int64_t days, int64_t nodes = kNodesInDay, size_t bytes = 1000) {
    for (int64_t day = 0; day < days; ++day) {
      state::Changes changes;
      for (int64_t node = 0; node < nodes; ++node) {
        std::string incompressible(bytes, '\0');
        std::ranges::generate(incompressible, std::ref(random_));
        changes.nodes[Key::of(global, day, node).bytes] = std::move(incompressible);
      }
      store->write(changes);
    }
    flush();
  }
  void flush() {
    store->checkpoint(scratch / "flushed");
    std::filesystem::remove_all(scratch / "flushed");
  }
  void kill_day(int64_t day) {
    store->write({.cleared = {Span::subtree(Key::of("DAY", day))}});
    store->wait_for_chores();
  }
  void fill_the_disk() {
    for (const char* global : kGlobals) write(global, kDays);
    store.reset();
    {
      const Engine engine(scratch / "store", {.memory_bytes = kMemoryBytes});
      engine.check(engine.db().CompactRange({}, nullptr, nullptr));  // So that no other compaction is due.
    }
    reopen();
    store->set_short_of_space(true);
  }
  void kill_the_ends_of_each_global() {
    state::Changes kills;
    for (const char* global : kGlobals) {
      for (const int64_t day : {int64_t{0}, kDays - 1}) kills.nodes[Key::of(global, day, 0).bytes] = {};
    }
    store->write(kills);
    store->free_space();
    store->wait_for_chores();
  }
  uint64_t stored() const { return store->space().stored; }
  uint64_t bytes_of_table_files() const {
    uint64_t bytes = 0;
    std::error_code just_deleted;
    for (const Path& table : files_ending(store->folder(), ".sst")) {
      const uint64_t size = std::filesystem::file_size(table, just_deleted);
      if (!just_deleted) bytes += size;
    }
    return bytes;
  }

  const Scratch scratch;
  std::optional<RocksStore> store;

 private:
  std::mt19937_64 random_{1};
};

TEST_F(Room, SmallKillsAddUpUntilTheyAreWorthACompaction) {
  write("DAY", 30);
  for (int64_t day = 0; day < 30; ++day) kill_day(day);
  EXPECT_LT(stored(), 7 * kDayBytes);
}

TEST_F(Room, TheyDoSoBetweenLiveNodesAndAcrossRestarts) {
  write("DAY", 30);
  for (int64_t day = 0; day < 30; day += 2) {
    kill_day(day);
    if (day % 8 == 0) reopen();
  }
  store->wait_for_chores();
  EXPECT_LT(stored(), (15 + 7) * kDayBytes);
  for (int64_t day = 0; day < 30; ++day)
    EXPECT_EQ(store->get(Key::of("DAY", day, 0).bytes).has_value(), day % 2 == 1);
}

TEST_F(Room, AShortDiskDoesNotRewriteTableAfterTableThatAWalkKeeps) {
  fill_the_disk();
  std::shared_ptr<Reader> walk = store->pin(state::Grip::walk);
  kill_the_ends_of_each_global();
  EXPECT_LT(bytes_of_table_files(), stored() * 7 / 4);

  const uint64_t compacted = store->counters().at("compacted_bytes");
  walk.reset();
  // A compaction that is running keeps replaced tables too, so it may take several rounds.
  const Instant deadline = BootClock::now() + 60s;
  while (store->counters().at("compacted_bytes") < compacted + kDays * kDayBytes) {
    ASSERT_LT(BootClock::now(), deadline) << "the kills that had to wait were forgotten";
    store->free_space();
    store->wait_for_chores();
  }
}

TEST_F(Room, NorThoseThatABackupKeeps) {
  fill_the_disk();
  store->checkpoint(scratch / "backup");
  kill_the_ends_of_each_global();
  uint64_t replaced = 0;
  for (const Path& table : files_ending(scratch / "backup", ".sst")) {
    if (std::filesystem::hard_link_count(table) == 1) replaced += std::filesystem::file_size(table);
  }
  EXPECT_LT(replaced, stored() / 2);
}

TEST_F(Room, ATightDiskTakesKilledDataFromAScanThatNeverBegins) {
  write("DAY", kDays);
  const std::shared_ptr<Reader> begun = store->pin(state::Grip::whole_scan);
  const std::string key = Key::of("DAY", 0, 0).bytes;
  ASSERT_TRUE(begun->get(key));
  const std::shared_ptr<Reader> walk = store->pin(state::Grip::walk);
  const std::shared_ptr<Reader> abandoned = store->pin(state::Grip::whole_scan);
  for (int round = 0; round < 2; ++round) store->revoke_idle_scans();
  EXPECT_EQ(store->counters().at("views_revoked"), 0) << "it keeps nothing yet";

  store->write({.cleared = {Span::subtree(Key::of("DAY"))}});
  store->wait_for_chores();
  const std::shared_ptr<Reader> fresh = store->pin(state::Grip::whole_scan);
  store->revoke_idle_scans();
  EXPECT_THROW(abandoned->get(key), Error);
  EXPECT_TRUE(begun->get(key));
  EXPECT_TRUE(walk->get(key));
  EXPECT_FALSE(fresh->get(key));
}

TEST_F(Room, WhatACompactionLeftUnfinishedCanBeDeletedBeforeTheStoreOpens) {
  write("DAY", 3);
  store.reset();
  const std::vector<Path> tables = files_ending(scratch / "store", ".sst");
  std::filesystem::copy_file(tables.at(0), scratch / "store" / "000999.sst");
  delete_unused_tables(scratch / "store");
  EXPECT_EQ(files_ending(scratch / "store", ".sst"), tables);
  reopen();
  EXPECT_TRUE(store->get(Key::of("DAY", 2, 0).bytes));
}

class RoomAfterRestarts : public Room, public testing::WithParamInterface<int> {};

TEST_P(RoomAfterRestarts, KillsAllOverALargeGlobalAreCompactedToo) {
  const StoreOptions small_tables{.memory_bytes = 16 << 20};
  store.emplace(scratch / "store", small_tables);
  constexpr int64_t kDocuments = 600;
  write("DOC", kDocuments, 1, kDayBytes);
  store->set_short_of_space(true);
  state::Changes kills;
  // Among more sets, so that RocksDB sees no reason of its own to compact.
  for (int64_t day = 0; day < kDocuments; ++day) {
    kills.nodes[Key::of("DOC", day, 1).bytes] = "";
    if (day % 2 == 0) kills.nodes[Key::of("DOC", day, 0).bytes] = {};
  }
  store->write(kills);
  for (int restarts = 0; restarts < GetParam(); ++restarts) store.emplace(scratch / "store", small_tables);
  const Instant deadline = BootClock::now() + 60s;
  while (stored() > kDocuments * kDayBytes * 11 / 20) {
    ASSERT_LT(BootClock::now(), deadline);
    store->free_space();
    store->wait_for_chores();
  }
}

INSTANTIATE_TEST_SUITE_P(NoneOrTwo, RoomAfterRestarts, testing::Values(0, 2));

// A store of 100 tables, on a disk without room for a copy of them.
class WideTables : public Room {
 protected:
  static constexpr int64_t kDocuments = 1000;
  static constexpr uint64_t kStoreBytes = kDocuments * kDayBytes;
  static constexpr StoreOptions kSmallDisk{
      .memory_bytes = 16 << 20, .most_point_deletes = 10, .most_free_bytes = kStoreBytes / 2};

  WideTables() {
    store.emplace(scratch / "store", StoreOptions{.memory_bytes = kSmallDisk.memory_bytes});
    write("DOC", kDocuments, 1, kDayBytes);
    with_database([](rocksdb::DB& db) {
      rocksdb::CompactRangeOptions options;
      options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
      ASSERT_TRUE(db.CompactRange(options, nullptr, nullptr).ok());
    });
  }

  // As an earlier release had it, with no regard for room.
  void with_database(const std::function<void(rocksdb::DB&)>& work) {
    store.reset();
    {
      rocksdb::Options options = rocks_options(kSmallDisk.memory_bytes);
      options.disable_auto_compactions = true;
      rocksdb::DB* opened = nullptr;
      throw_if_failed(rocksdb::DB::Open(options, scratch / "store", &opened));
      work(*std::unique_ptr<rocksdb::DB>(opened));
    }
    store.emplace(scratch / "store", kSmallDisk);
  }
  // Makes one table of them, just above the last level.
  static void sink(rocksdb::DB& db, const std::vector<std::string>& deleted) {
    rocksdb::WriteBatch batch;
    for (const std::string& key : deleted) throw_if_failed(batch.Delete(key));
    rocksdb::WriteOptions unlogged;
    unlogged.disableWAL = true;
    throw_if_failed(db.Write(unlogged, &batch));
    throw_if_failed(db.Flush({}));
    rocksdb::ColumnFamilyMetaData tables;
    db.GetColumnFamilyMetaData(&tables);
    std::vector<std::string> flushed;
    for (const rocksdb::SstFileMetaData& table : tables.levels[0].files) flushed.push_back(table.name);
    throw_if_failed(db.CompactFiles({}, flushed, db.NumberLevels() - 2));
  }
  static std::string document(int64_t number) { return Key::of("DOC", number, 0).bytes; }
  static Span documents(int64_t begin, int64_t end) { return {document(begin), document(end)}; }
  void free_space_until(uint64_t most_stored) {
    const Instant deadline = BootClock::now() + 120s;
    while (stored() > most_stored) {
      ASSERT_LT(BootClock::now(), deadline);
      store->write({});
      store->free_space();
      store->wait_for_chores();
    }
  }
  void expect_gone(const std::function<bool(int64_t)>& is_killed) {
    for (int64_t number = 0; number < kDocuments; ++number)
      ASSERT_EQ(store->get(document(number)).has_value(), !is_killed(number)) << number;
  }
  static void make_one_table(rocksdb::DB& db) {
    rocksdb::ColumnFamilyMetaData tables;
    db.GetColumnFamilyMetaData(&tables);
    std::vector<std::string> all;
    for (const rocksdb::SstFileMetaData& table : tables.levels.back().files) all.push_back(table.name);
    throw_if_failed(db.CompactFiles({}, all, db.NumberLevels() - 1));
  }
  static rocksdb::Status rewrite_all(const Engine& engine) {
    rocksdb::CompactRangeOptions options;
    options.exclusive_manual_compaction = false;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
    return engine.db().CompactRange(options, nullptr, nullptr);
  }
  uint64_t compacted() { return store->counters().at("compacted_bytes"); }
};

TEST_F(WideTables, RangeDeletesAtBothEndsDoNotHaveAllBetweenCopied) {
  const uint64_t before = stored();
  store->set_short_of_space(true);
  store->write({.cleared = {documents(1, 21), documents(970, 990)}});
  free_space_until(before - 39 * kDayBytes);
  EXPECT_LT(compacted(), kStoreBytes / 2);
  expect_gone([](int64_t number) { return (number >= 1 && number < 21) || (number >= 970 && number < 990); });
}

TEST_F(WideTables, NorOnADiskThatIsOnlyOverHalfFull) {
  const uint64_t before = stored();
  store->write({.cleared = {documents(1, 3), documents(880, 990)}});
  free_space_until(before - 109 * kDayBytes);
  EXPECT_LT(compacted(), kStoreBytes / 2);
}

TEST_F(WideTables, AKillOfMoreThanTheDiskHasFreeGivesItsSpaceBack) {
  store->set_short_of_space(true);
  store->write({.cleared = {documents(50, 950)}});
  free_space_until(105 * kDayBytes);
  expect_gone([](int64_t number) { return number >= 50 && number < 950; });
}

TEST_F(WideTables, RocksDbDoesNotCopyAllBelowOneThatItFinds) {
  const uint64_t before = stored();
  with_database([](rocksdb::DB& db) {
    // So many deletes make it due.
    std::vector<std::string> deleted{document(999)};
    for (int64_t node = 0; node < 70'000; ++node) deleted.push_back(Key::of("DOC", 0, node).bytes);
    sink(db, deleted);
  });
  free_space_until(before - kDayBytes / 2);
  EXPECT_LT(compacted(), kStoreBytes / 2);
  expect_gone([](int64_t number) { return number == 0 || number == 999; });
}

TEST_F(WideTables, SpaceComesBackFromTablesThatWereWrittenWithMoreMemory) {
  with_database(make_one_table);
  store->write({.cleared = {documents(0, 500)}});
  free_space_until(505 * kDayBytes);
}

TEST_F(WideTables, ALargeTableLiftsTheLimitOnlyWhileItLasts) {
  with_database(make_one_table);
  store.reset();
  const Engine engine(scratch / "store", kSmallDisk);
  engine.check(rewrite_all(engine));
  engine.check(engine.db().PauseBackgroundWork());  // Waits until the large table is deleted.
  engine.check(engine.db().ContinueBackgroundWork());
  engine.check(engine.db().SetOptions({{"max_compaction_bytes", std::to_string(2 * kStoreBytes)}}));
  EXPECT_TRUE(rewrite_all(engine).IsCompactionTooLarge());
}

TEST_F(WideTables, OneInLevelZeroDoesNotLiftIt) {
  store.emplace(scratch / "store", StoreOptions{.memory_bytes = 1 << 30});
  write("LOAD", 200, 1, kDayBytes);
  store.reset();
  const Engine engine(scratch / "store", kSmallDisk);
  rocksdb::ColumnFamilyMetaData tables;
  engine.db().GetColumnFamilyMetaData(&tables);
  std::vector<std::string> documents;
  for (const rocksdb::SstFileMetaData& table : tables.levels.back().files) {
    if (table.smallestkey >= document(0) && table.largestkey <= document(kDocuments))
      documents.push_back(table.name);
  }
  EXPECT_TRUE(engine.db().CompactFiles({}, documents, engine.db().NumberLevels() - 1).IsCompactionTooLarge());
}

TEST_F(WideTables, LevelZeroIsCompactedBesideALongCompactionThatTookAllItsRoom) {
  StoreOptions roomy = kSmallDisk;
  roomy.most_free_bytes = store->space().reserve() + 4 * (stored() + kStoreBytes / 100);
  ASSERT_GT(std::filesystem::space(scratch.path()).available, roomy.most_free_bytes + kStoreBytes);
  store.reset();
  Engine engine(scratch / "store", roomy);
  engine.compact_one_at_a_time(false);
  engine.check(engine.db().SetOptions({{"max_compaction_bytes", std::to_string(2 * kStoreBytes)}}));
  std::latch begun(1);
  std::latch may_end(1);
  std::atomic<bool> is_first = true;
  const SyncHook hook([&](const Path& file) {
    if (file.extension() != ".sst" || !is_first.exchange(false)) return;
    begun.count_down();
    may_end.wait();
  });
  const std::jthread long_one([&] { engine.check(rewrite_all(engine)); });
  begun.wait();

  std::mt19937_64 random(1);
  std::string value(9 * kDayBytes, '\0');
  for (int flush = 0; flush < 4; ++flush) {
    std::ranges::generate(value, std::ref(random));
    rocksdb::WriteBatch batch;
    engine.check(batch.Put(Key::of("TMP", 1).bytes, value));
    engine.check(batch.Put(Key::of("TMP", 2).bytes, ""));  // So that the tables overlap.
    engine.write(batch);
    engine.check(engine.db().Flush({}));
  }
  const auto is_compacted = [&] { return engine.counters().at("compacted_bytes") > 0; };
  const Instant deadline = BootClock::now() + 30s;
  while (!is_compacted() && BootClock::now() < deadline) std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(is_compacted());
  may_end.count_down();
}

size_t heap_bytes() {
  const struct mallinfo2 heap = ::mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

TEST_F(Room, AViewKeepsNoBlockBetweenItsPages) {
  constexpr size_t kValueBytes = 1'000'000;
  write("DOC", 1, 3, kValueBytes);  // A survey may bring the first or last into the cache.
  const size_t before = heap_bytes();
  std::vector<std::shared_ptr<Reader>> views(50);
  for (std::shared_ptr<Reader>& view : views) {
    view = store->pin(state::Grip::walk);
    ASSERT_EQ(view->get(Key::of("DOC", 0, 1).bytes).value().size(), kValueBytes);
  }
  EXPECT_LT(heap_bytes(), before + 10 * kValueBytes);
}

}  // namespace
}  // namespace larch::storage

#include <gtest/gtest.h>
#include <malloc.h>

#include <random>

#include "storage/engine.h"
#include "unit/storage/scratch.h"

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

#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <random>

#include "storage/files/stop.h"
#include "storage/rocks/engine.h"
#include "storage/rocks/rocks_store.h"
#include "storage/scrub/parity.h"
#include "unit/storage/scratch.h"

namespace larch::storage {
namespace {

constexpr uint64_t kKeys = 8000;
// While there are bad sectors, any read that meets this fails. Writing over it mends the sector, as on a
// disk.
constexpr std::string_view kBadSector = "an unreadable sector";
std::atomic<bool> has_bad_sectors = false;

std::string key_of(uint64_t number) { return fmt::format("K{:08}", number); }

// Leaves one level of several tables, and returns one from its middle.
Path fill(const Path& folder) {
  Engine engine(folder, {.memory_bytes = 8 << 20, .create = true});
  std::mt19937_64 random(1);
  std::string value(500, '\0');
  for (uint64_t number = 0; number < kKeys; ++number) {
    std::generate(value.begin(), value.end(), std::ref(random));
    rocksdb::WriteBatch batch;
    engine.check(batch.Put(key_of(number), value));
    engine.write(batch);
  }
  rocksdb::CompactRangeOptions whole;
  whole.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
  engine.check(engine.db().CompactRange(whole, nullptr, nullptr));
  std::vector<rocksdb::LiveFileMetaData> tables;
  engine.db().GetLiveFilesMetaData(&tables);
  std::ranges::sort(tables, {}, &rocksdb::LiveFileMetaData::smallestkey);
  return folder / tables.at(tables.size() >= 3 ? 1 : tables.size()).relative_filename;
}

uint64_t data_bytes_in(const Path& table) {
  Engine engine(table.parent_path(), {});
  rocksdb::TablePropertiesCollection all;
  engine.check(engine.db().GetPropertiesOfAllTables(&all));
  return all.at(table)->data_size;
}

enum class Harm { first_block, middle_block, last_block, filter_or_index, cut_short };
enum class Use { forward, backward, pinned_forward, pinned_backward, gets };

void harm(const Path& table, uint64_t data_bytes, Harm how) {
  if (how == Harm::first_block) flip_byte(table, 100);
  if (how == Harm::middle_block) flip_byte(table, data_bytes / 2);
  if (how == Harm::last_block) flip_byte(table, data_bytes - 100);
  if (how == Harm::cut_short) std::filesystem::resize_file(table, 100);
  if (how != Harm::filter_or_index) return;
  for (uint64_t at = data_bytes; at < std::filesystem::file_size(table); at += 64) flip_byte(table, at);
}

// Counts the answers before the first wrong one.
uint64_t read_all(RocksStore& store, Use use) {
  uint64_t seen = 0;
  if (use == Use::gets) {
    while (seen < kKeys && store.get(key_of(seen))) ++seen;
    return seen;
  }
  const std::shared_ptr<Reader> pinned = store.pin(state::Grip::walk);
  const auto cursor = (use == Use::forward || use == Use::backward ? store : *pinned).cursor({"K", "L"});
  const bool forward = use == Use::forward || use == Use::pinned_forward;
  for (bool found = forward ? cursor->seek("K") : cursor->seek_before("L");
       found && cursor->key() == key_of(forward ? seen : kKeys - 1 - seen); ++seen) {
    found = forward ? cursor->next() : cursor->previous();
  }
  return seen;
}

using DamageDeathTest = testing::TestWithParam<std::tuple<Harm, Use>>;

TEST_P(DamageDeathTest, WithoutParityStopsTheProcessBeforeItShapesAnAnswer) {
  const DeathScratch scratch;
  const auto read_damage = [&] {
    const Path table = fill(scratch / "store");
    const uint64_t data_bytes = data_bytes_in(table);
    RocksStore store(scratch / "store", {});
    std::filesystem::remove(parity_path(table));
    harm(table, data_bytes, std::get<Harm>(GetParam()));
    read_all(store, std::get<Use>(GetParam()));
  };
  EXPECT_EXIT(read_damage(), testing::ExitedWithCode(kDiskFailureExitCode), "stored data is damaged");
  EXPECT_THROW(RocksStore(scratch / "store", {}), Damaged);
}

INSTANTIATE_TEST_SUITE_P(AnyBlock, DamageDeathTest,
                         testing::ValuesIn(std::vector<std::tuple<Harm, Use>>{
                             {Harm::first_block, Use::forward},
                             {Harm::first_block, Use::pinned_forward},
                             {Harm::first_block, Use::backward},
                             {Harm::last_block, Use::backward},
                             {Harm::last_block, Use::pinned_backward},
                             {Harm::last_block, Use::forward},
                             {Harm::middle_block, Use::gets},
                             {Harm::filter_or_index, Use::forward},
                             {Harm::filter_or_index, Use::backward},
                             {Harm::filter_or_index, Use::gets},
                             {Harm::cut_short, Use::forward},
                             {Harm::cut_short, Use::backward}}));

// It ends within a block that RocksDB reads ahead, which would fail an assertion there.
TEST(CompactionDeathTest, ATableThatWasCutShortIsDamage) {
  const DeathScratch scratch;
  const auto compact_damage = [&] {
    const Path table = fill(scratch / "store");
    Engine engine(scratch / "store", {});
    std::string value;
    for (uint64_t number = 0; number < kKeys; number += 200)  // So that the index is in memory.
      engine.check(engine.db().Get({}, key_of(number), &value));
    std::filesystem::resize_file(table, 9576);
    rocksdb::CompactRangeOptions whole;
    whole.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
    engine.check(engine.db().CompactRange(whole, nullptr, nullptr));
  };
  EXPECT_EXIT(compact_damage(), testing::ExitedWithCode(kDiskFailureExitCode), "stored data is damaged");
  EXPECT_THROW(RocksStore(scratch / "store", {}), Damaged);
}

using ServersCompaction = testing::TestWithParam<Harm>;

TEST_P(ServersCompaction, FailsAtDamageButLosesNothingAndStopsNobody) {
  const Scratch scratch;
  const Path table = fill(scratch / "store");
  const uint64_t data_bytes = data_bytes_in(table);
  const std::string whole = read_file(table);
  RocksStore store(scratch / "store", {.memory_bytes = 8 << 20, .serves = true});
  EXPECT_EQ(read_all(store, Use::pinned_forward), kKeys);  // So that its tables are open.
  std::filesystem::remove(parity_path(table));
  harm(table, data_bytes, GetParam());
  Index index;
  const auto flush_a_wide_table = [&] {
    index = index + 1;
    store.write({.nodes = {{"A", ""}, {"Z", ""}}, .bookmark = {index}});
    for (store.start_flush(); store.durable_index() < index;) std::this_thread::sleep_for(1ms);
  };
  for (int tables = 0; tables < 4; ++tables) flush_a_wide_table();
  while (!store.is_flawed()) std::this_thread::sleep_for(1ms);
  flush_a_wide_table();

  File(table, O_WRONLY).write(0, whole);
  store.check_tables({});
  EXPECT_FALSE(store.is_flawed());
  while (store.counters().at("level0_files") >= 4) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(read_all(store, Use::forward), kKeys);
}

INSTANTIATE_TEST_SUITE_P(AnyBlock, ServersCompaction,
                         testing::Values(Harm::first_block, Harm::middle_block, Harm::last_block));

class Mending : public testing::TestWithParam<bool> {
 protected:
  void expect_whole() const { EXPECT_TRUE(read_file(table_) == whole_); }

  const Scratch scratch_;
  const Path table_ = fill(scratch_ / "store");
  const std::string whole_ = read_file(table_);
  const uint64_t data_bytes_ = data_bytes_in(table_);
  const StoreOptions options_{.page_cache = GetParam()};
};

TEST_P(Mending, AnyReadOfAnyBadBlockMendsItAndAnswers) {
  for (const Harm how : {Harm::first_block, Harm::middle_block, Harm::last_block, Harm::filter_or_index}) {
    for (const Use use : {Use::forward, Use::backward, Use::pinned_forward, Use::gets}) {
      RocksStore store(table_.parent_path(), options_);
      harm(table_, data_bytes_, how);
      EXPECT_EQ(read_all(store, use), kKeys);
      expect_whole();
    }
  }
}

TEST_P(Mending, ASectorThatCannotBeReadIsWrittenAgain) {
  RocksStore store(table_.parent_path(), options_);
  has_bad_sectors = true;
  File(table_, O_WRONLY).write(data_bytes_ / 2, kBadSector);
  EXPECT_THROW(File(table_, O_RDONLY).read(0, data_bytes_), std::system_error);
  EXPECT_EQ(read_all(store, Use::gets), kKeys);
  File(table_, O_WRONLY).write(data_bytes_ / 3, kBadSector);
  store.check_tables({});
  has_bad_sectors = false;
  expect_whole();
}

TEST_P(Mending, ACompactionMendsWhatItHadReadAhead) {
  {
    Engine engine(table_.parent_path(), options_);
    harm(table_, data_bytes_, Harm::middle_block);
    rocksdb::CompactRangeOptions whole;
    whole.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
    engine.check(engine.db().CompactRange(whole, nullptr, nullptr));
  }
  RocksStore store(table_.parent_path(), options_);
  EXPECT_FALSE(exists(table_) || exists(parity_path(table_)));
  EXPECT_EQ(read_all(store, Use::forward), kKeys);
}

TEST_P(Mending, ATableOpensWhicheverByteOfItsEndIsBadOrMissing) {
  for (const uint64_t from_end : {1, 10, 48, 52, 53, 80, 200, 700, 1500, 9000}) {
    from_end % 3 == 0 ? std::filesystem::resize_file(table_, whole_.size() - from_end)
                      : flip_byte(table_, whole_.size() - from_end);
    RocksStore store(table_.parent_path(), options_);
    EXPECT_EQ(read_all(store, Use::forward), kKeys);
    expect_whole();
  }
}

INSTANTIATE_TEST_SUITE_P(PageCache, Mending, testing::Bool());

// As when an older copy of a data folder is put back over it.
TEST(Damage, IsNeverDoneByTheParityOfAnotherTableWithTheSameNumber) {
  const Scratch scratch;
  for (const char* name : {"ours", "other"})
    RocksStore(scratch / name, {.create = true}).write({.nodes = {{"key", name}}});
  replace_file(files_ending(scratch / "ours", ".parity").at(0),
               read_file(files_ending(scratch / "other", ".parity").at(0)));
  EXPECT_EQ(RocksStore(scratch / "ours", {}).get("key"), "ours");
}

TEST(Damage, ThatIsMetWhileOpeningLetsTheServerSetTheStoreAside) {
  const Scratch scratch;
  const Path table = fill(scratch / "store");
  std::filesystem::remove(parity_path(table));
  flip_byte(table, std::filesystem::file_size(table) - 200);
  EXPECT_THROW(RocksStore(scratch / "store", {}), Damaged);
}

}  // namespace
}  // namespace larch::storage

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  const ssize_t count = ::syscall(SYS_pread64, descriptor, bytes, size, offset);
  if (count <= 0 || !larch::storage::has_bad_sectors ||
      std::string_view(static_cast<char*>(bytes), count).find(larch::storage::kBadSector) ==
          std::string_view::npos)
    return count;
  errno = EIO;
  return -1;
}

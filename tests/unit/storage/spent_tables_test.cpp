#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "storage/rocks/compactor.h"
#include "unit/storage/scratch.h"

namespace larch::storage {
namespace {

using Properties = rocksdb::DB::Properties;

// A tree of 16 MB, all in the last level.
class SpentTables : public testing::Test {
 protected:
  static constexpr int kNodes = 16000;
  static constexpr int kFlushes = 4;  // As many as start a compaction.
  static constexpr int kDeletesInFlush = 70000;

  SpentTables() {
    std::mt19937 random(1);
    rocksdb::WriteBatch batch;
    for (int number = 0; number < kNodes; ++number) {
      std::string value(1000, ' ');
      for (char& byte : value) byte = static_cast<char>(random());
      engine_.check(batch.Put(node(number), value));
    }
    // Tombstones outlive a compaction only above a table that may hold their keys.
    for (const std::string& prefix : {journal, queue}) {
      engine_.check(batch.Put(prefix, ""));
      engine_.check(batch.Put(prefix + "~", ""));
    }
    for (int copy = 0; copy < 2; ++copy) {  // A lone table would only be moved, and not cut up.
      engine_.write(batch);
      engine_.check(engine_.db().CompactRange({}, nullptr, nullptr));
    }
    loaded_ = settle();
  }

  // Each flush also has this many sets, spread over the tree. Returns the bytes that compactions wrote.
  uint64_t delete_from(const std::string& prefix, int sets) {
    for (int flush = 0; flush < kFlushes; ++flush) {
      rocksdb::WriteBatch batch;
      engine_.check(batch.Delete(prefix + "0"));  // So that the tables overlap.
      for (int key = 0; key < kDeletesInFlush; ++key) {
        engine_.check(batch.Delete(fmt::format("{}{}{:06}", prefix, flush, key)));
      }
      for (int set = 0; set < sets; ++set) {
        engine_.check(batch.Put(fmt::format("{}.{}.{}", node(set * kNodes / sets), flush, set), ""));
      }
      engine_.write(batch);
      engine_.check(engine_.db().Flush({}));
      settle();
    }
    return settle() - loaded_;
  }

  uint64_t tombstones() {
    rocksdb::TablePropertiesCollection tables;
    engine_.check(engine_.db().GetPropertiesOfAllTables(&tables));
    uint64_t count = 0;
    for (const auto& [name, table] : tables) count += table->num_deletions;
    return count;
  }

  const std::string journal{"\0j", 2};
  const std::string queue = "Q";

 private:
  static std::string node(int number) { return fmt::format("K{:06}", number); }

  uint64_t settle() {
    for (uint64_t pending = 1, running = 1; pending + running > 0; std::this_thread::yield()) {
      engine_.db().GetIntProperty(Properties::kCompactionPending, &pending);
      engine_.db().GetIntProperty(Properties::kNumRunningCompactions, &running);
    }
    return engine_.counters().at("compacted_bytes");
  }

  const Scratch scratch_;
  Engine engine_{scratch_ / "store", {.memory_bytes = 48 << 20, .create = true}};
  uint64_t loaded_ = 0;
};

TEST_F(SpentTables, TheJournalsDeletesGoWithoutRewritingTheTree) {
  EXPECT_LT(delete_from(journal, 100), 4 << 20);
  EXPECT_EQ(tombstones(), 0);
}

TEST_F(SpentTables, AQueuesDeletesGoEarly) {
  delete_from(queue, 0);
  EXPECT_EQ(tombstones(), 0);
}

TEST(SmallTables, ThatNoWriteReturnsToAreJoined) {
  const Scratch scratch;
  Engine engine(scratch / "store", {.create = true});
  constexpr int kScraps = 40;
  for (int scrap = 0; scrap < kScraps; ++scrap) {
    rocksdb::WriteBatch batch;
    engine.check(batch.Put(fmt::format("TMP{:03}", scrap), "left behind"));
    engine.write(batch);
    const std::string key = fmt::format("TMP{:03}", scrap);
    const rocksdb::Slice only = key;
    engine.check(engine.db().CompactRange({}, &only, &only));
  }
  std::vector<rocksdb::LiveFileMetaData> tables;
  engine.db().GetLiveFilesMetaData(&tables);
  ASSERT_EQ(tables.size(), kScraps);
  Compactor(engine, /*bytes_worth_reclaiming=*/1).wait_until_idle();
  tables.clear();
  engine.db().GetLiveFilesMetaData(&tables);
  ASSERT_EQ(tables.size(), 1);
  EXPECT_EQ(tables[0].num_entries, kScraps);
}

TEST(Backlog, OfCompactionNeverStopsWrites) {
  const Scratch scratch;
  const Engine engine(scratch / "store", {.create = true});
  EXPECT_EQ(engine.db().GetOptions().hard_pending_compaction_bytes_limit, 0);
  EXPECT_EQ(engine.db().GetOptions().soft_pending_compaction_bytes_limit, 0);
}

}  // namespace
}  // namespace larch::storage

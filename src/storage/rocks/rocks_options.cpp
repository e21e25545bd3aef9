#include "storage/rocks/rocks_options.h"

#include <rocksdb/cache.h>
#include <rocksdb/file_checksum.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/flush_block_policy.h>
#include <rocksdb/table.h>
#include <rocksdb/write_buffer_manager.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "storage/compaction/write_pace.h"
#include "storage/memtable/memtable.h"
#include "storage/rocks/damage_watch.h"
#include "storage/rocks/lazy_tables.h"
#include "storage/rocks/spent_tables.h"
#include "storage/rocks/stopping_file_system.h"
#include "storage/scrub/parity.h"

namespace larch::storage {
namespace {

constexpr uint64_t kMiB = 1 << 20;
constexpr uint64_t kFewestOpenTables = 256;

// RocksDB's own log would hold keys.
struct SilentLogger final : rocksdb::Logger {
  SilentLogger() : Logger(rocksdb::InfoLogLevel::HEADER_LEVEL) {}
  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

// Each table's checksum is taken as it is written, so a copy is checked against what the table should be.
struct TableChecksum final : rocksdb::FileChecksumGenerator {
  // After a crash, a table may get the number of one that never counted.
  explicit TableChecksum(Path path) : table(std::move(path)) {
    std::error_code none;
    if (table.extension() == ".sst") std::filesystem::remove(parity_path(table), none);
  }
  void Update(const char* bytes, size_t size) override { parity.add(std::string_view(bytes, size)); }
  void Finalize() override {
    if (DamageWatch::covers(table)) parity.write_beside(table);
  }
  std::string GetChecksum() const override { return parity.checksum(); }
  const char* Name() const override { return "XXH3-128"; }

  const Path table;
  Parity parity;
};

struct TableChecksums final : rocksdb::FileChecksumGenFactory {
  std::unique_ptr<rocksdb::FileChecksumGenerator> CreateFileChecksumGenerator(
      const rocksdb::FileChecksumGenContext& context) override {
    return std::make_unique<TableChecksum>(context.file_name);
  }
  const char* Name() const override { return "LarchTableChecksums"; }
};

// A block is read whole, so a long value gets one to itself. Else it would share that of the keys before it.
struct LongValuesApart final : rocksdb::FlushBlockPolicy {
  static constexpr size_t kLong = 32 << 10;

  explicit LongValuesApart(rocksdb::FlushBlockPolicy* usual) : by_size(usual) {}
  bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
    const bool block_has_keys = std::exchange(has_begun, true);
    return by_size->Update(key, value) || (block_has_keys && value.size() >= kLong);
  }

  std::unique_ptr<rocksdb::FlushBlockPolicy> by_size;
  bool has_begun = false;
};

struct BlockEnds final : rocksdb::FlushBlockPolicyFactory {
  rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(const rocksdb::BlockBasedTableOptions& table,
                                                 const rocksdb::BlockBuilder& block) const override {
    return std::make_unique<LongValuesApart>(
               rocksdb::FlushBlockBySizePolicyFactory().NewFlushBlockPolicy(table, block))
        .release();
  }
  const char* Name() const override { return "LarchBlockEnds"; }
};

rocksdb::BlockBasedTableOptions table_options(std::shared_ptr<rocksdb::Cache> cache) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = std::move(cache);
  table.block_size = 8 << 10;
  table.flush_block_policy_factory = std::make_shared<BlockEnds>();
  table.checksum = rocksdb::kXXH3;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.optimize_filters_for_memory = true;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.index_block_restart_interval = 16;  // Its keys then share prefixes, and it takes a third of the room.
  table.partition_filters = true;
  table.cache_index_and_filter_blocks = true;
  table.pin_top_level_index_and_filter = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;
  table.cache_usage_options.options_overrides[rocksdb::CacheEntryRole::kBlockBasedTableReader] = {
      rocksdb::CacheEntryRoleOptions::Decision::kEnabled};
  return table;
}

}  // namespace

uint64_t memtable_bytes(uint64_t memory_bytes) {
  return std::clamp(memory_bytes / kMostMemtables / 2, kMiB, 64 * kMiB);
}

rocksdb::Options rocks_options(uint64_t memory_bytes) {
  rocksdb::Options options;
  options.env = &stopping_environment();
  options.info_log = std::make_shared<SilentLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.file_checksum_gen_factory = std::make_shared<TableChecksums>();
  options.max_manifest_file_size = 64 * kMiB;
  options.allow_fallocate = false;

  // Memtables are charged to the cache, also those that only a pinned view keeps alive.
  const std::shared_ptr<rocksdb::Cache> cache = rocksdb::NewLRUCache(memory_bytes);
  options.write_buffer_manager = std::make_shared<rocksdb::WriteBufferManager>(0, cache);
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options(cache)));
  options.table_factory = watching_opens(options.table_factory);
  options.max_open_files = static_cast<int>(std::max(memory_bytes / kMemoryPerTable, kFewestOpenTables));
  options.table_cache_numshardbits = 4;
  // The last level's filters would be nine tenths of all, and to read one costs as much as the block it
  // spares.
  options.optimize_filters_for_hits = true;
  options.write_buffer_size = memtable_bytes(memory_bytes);
  options.max_write_buffer_number = kMostMemtables;
  options.memtable_factory = entry_tree_memtables();
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.allow_concurrent_memtable_write = false;

  options.max_background_flushes = 1;  // Version 7.8 can reorder updates with more.
  options.max_background_compactions = 3;
  options.avoid_unnecessary_blocking_io = true;
  // A sync of the log waits for all that is queued at the disk, so each table has only this much there.
  options.bytes_per_sync = kMiB;
  options.strict_bytes_per_sync = true;
  options.compaction_readahead_size = 2 * kMiB;
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_bytes_for_level_base = 4 * options.write_buffer_size;
  options.target_file_size_base = options.write_buffer_size;
  options.ignore_max_compaction_bytes_for_input = false;
  // RocksDB's throttle is the last resort, for a disk that can't keep up with the least pace.
  options.level0_slowdown_writes_trigger = 3 * WritePace::kLevel0FilesAtLeastRate;
  options.level0_stop_writes_trigger = 128;
  options.delayed_write_rate = 32 * kMiB;
  // These are fixed sizes, which one kill in a large store can pass.
  options.soft_pending_compaction_bytes_limit = 0;
  options.hard_pending_compaction_bytes_limit = 0;
  compact_spent_tables(options);
  return options;
}

void throw_if_failed(const rocksdb::Status& status) {
  if (status.ok()) return;
  if (status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound())
    throw Damaged(status.ToString());
  throw std::system_error(
      std::make_error_code(status.IsNoSpace() ? std::errc::no_space_on_device : std::errc::io_error),
      status.ToString());
}

}  // namespace larch::storage

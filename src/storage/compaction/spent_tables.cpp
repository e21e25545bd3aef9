#include "storage/compaction/spent_tables.h"

#include <rocksdb/sst_partitioner.h>
#include <rocksdb/table_properties.h>

#include <utility>

#include "storage/compaction/wide_tables.h"

namespace larch::storage {
namespace {

using rocksdb::Slice;

constexpr uint64_t kFewestDeletes = 60000;
constexpr uint64_t kDeletesPerLiveKey = 10;
constexpr uint64_t kSmallTablesInFullOne = 8;
constexpr size_t kShortestRun = 4;
constexpr uint64_t kMostTablesUnderRun = 16;

class DeleteCount final : public rocksdb::TablePropertiesCollector {
 public:
  explicit DeleteCount(bool flushed) : flushed_(flushed) {}

  rocksdb::Status AddUserKey(const Slice& /*key*/, const Slice& /*value*/, rocksdb::EntryType type,
                             rocksdb::SequenceNumber /*sequence*/, uint64_t /*file_size*/) override {
    ++(type == rocksdb::kEntryDelete ? deletes_ : others_);
    return {};
  }
  // A flushed table spans all keys, and is soon compacted anyway.
  bool NeedCompact() const override {
    return !flushed_ && deletes_ >= std::max(kFewestDeletes, kDeletesPerLiveKey * others_);
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* /*properties*/) override { return {}; }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  const char* Name() const override { return "LarchDeleteCount"; }

 private:
  const bool flushed_;
  uint64_t deletes_ = 0;
  uint64_t others_ = 0;
};

struct DeleteCounts final : rocksdb::TablePropertiesCollectorFactory {
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context context) override {
    return new DeleteCount(context.level_at_creation == 0);
  }
  const char* Name() const override { return "LarchDeleteCounts"; }
};

// The journal deletes a key for each commit, so it gets tables of its own. Like each other kind of record
// outside the tree, its keys start with a zero byte and a letter. A fence begins a table too.
struct KindBorder final : rocksdb::SstPartitioner {
  static Slice kind_of(const Slice& key) { return {key.data(), key.size() >= 2 && key[0] == '\0' ? 2U : 0U}; }

  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& next) override {
    const Slice& key = *next.current_user_key;
    const bool is_border = kind_of(*next.prev_user_key) != kind_of(key) || is_fence(key.ToStringView());
    return is_border ? rocksdb::kRequired : rocksdb::kNotRequired;
  }
  bool CanDoTrivialMove(const Slice& first, const Slice& last) override {
    return kind_of(first) == kind_of(last);
  }
  const char* Name() const override { return "LarchKindBorder"; }
};

struct KindBorders final : rocksdb::SstPartitionerFactory {
  std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context& /*context*/) const override {
    return std::make_unique<KindBorder>();
  }
  const char* Name() const override { return "LarchKindBorders"; }
};

}  // namespace

void compact_spent_tables(rocksdb::Options& options) {
  options.table_properties_collector_factories.push_back(std::make_shared<DeleteCounts>());
  options.sst_partitioner_factory = std::make_shared<KindBorders>();
}

void join_small_tables(rocksdb::DB& db, uint64_t full_table_bytes, const std::atomic<bool>& closing) {
  rocksdb::ColumnFamilyMetaData store;
  db.GetColumnFamilyMetaData(&store);
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kDisableCompressionOption;  // Which means the store's own.
  options.output_file_size_limit = full_table_bytes;
  for (const rocksdb::LevelMetaData& level : store.levels) {
    if (level.level == 0) continue;
    std::vector<std::string> run;
    uint64_t bytes = 0;
    const auto end_run = [&] {
      // It is refused if a compaction has taken one of them meanwhile. Real errors reach the listener.
      if (run.size() >= kShortestRun && !closing)
        db.CompactFiles(options, run, level.level).PermitUncheckedError();
      run.clear();
      bytes = 0;
    };
    std::string kind;
    std::string first;
    for (const rocksdb::SstFileMetaData& table : level.files) {
      const bool is_small = table.size < full_table_bytes / kSmallTablesInFullOne;
      const std::string its_kind = KindBorder::kind_of(table.smallestkey).ToString();
      if (!is_small || std::exchange(kind, its_kind) != its_kind || bytes >= full_table_bytes) end_run();
      if (!is_small) continue;
      // RocksDB would not cut a joined table that is too wide.
      if (!run.empty() &&
          (is_fence(table.smallestkey) || bytes_dragged(store, level.level, first, table.largestkey) >
                                              kMostTablesUnderRun * full_table_bytes))
        end_run();
      if (run.empty()) first = table.smallestkey;
      run.push_back(table.name);
      bytes += table.size;
    }
    end_run();
  }
}

}  // namespace larch::storage

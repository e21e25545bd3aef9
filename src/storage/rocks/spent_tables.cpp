#include "storage/rocks/spent_tables.h"

#include <rocksdb/sst_partitioner.h>
#include <rocksdb/table_properties.h>

#include "storage/compaction/wide_tables.h"

namespace larch::storage {
namespace {

using rocksdb::Slice;

constexpr uint64_t kFewestDeletes = 60000;
constexpr uint64_t kDeletesPerLiveKey = 10;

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

// The journal deletes a key for each commit, so like each other kind it gets tables of its own. A fence
// begins a table too.
struct KindBorder final : rocksdb::SstPartitioner {
  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& next) override {
    const std::string_view key = next.current_user_key->ToStringView();
    const bool is_border = kind_of(next.prev_user_key->ToStringView()) != kind_of(key) || is_fence(key);
    return is_border ? rocksdb::kRequired : rocksdb::kNotRequired;
  }
  bool CanDoTrivialMove(const Slice& first, const Slice& last) override {
    return kind_of(first.ToStringView()) == kind_of(last.ToStringView());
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

}  // namespace larch::storage

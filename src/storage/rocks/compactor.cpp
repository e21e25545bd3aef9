#include "storage/rocks/compactor.h"

#include "storage/rocks/rocks_options.h"

namespace larch::storage {
namespace {

// Beyond these the oldest waits, in its note, for the next start.
constexpr size_t kMostUntoldRangeDeletes = 1 << 16;
constexpr std::string_view kReclaimPrefix{"\0\0reclaim", 9};
constexpr std::string_view kUntidyKey{"\0\0untidy", 8};

std::string reclaim_key(const std::string& begin) { return std::string(kReclaimPrefix) + begin; }

}  // namespace

Compactor::Compactor(Engine& engine, uint64_t bytes_worth_reclaiming)
    : engine_(engine),
      policy_(*this, bytes_worth_reclaiming),
      thread_(WorkerOptions{.name = "larch-reclaim", .most_waiting = 1}) {
  read_notes();
  wake();
}

Compactor::~Compactor() {
  stopping_ = true;
  engine_.db().DisableManualCompaction();
  thread_.reset();
}

void Compactor::read_notes() {
  mutex_.assume_held();  // Its thread has yet to start.
  const std::string end = all_keys().begin;
  const rocksdb::Slice upper_bound = end;
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = &upper_bound;
  const std::unique_ptr<rocksdb::Iterator> notes(engine_.db().NewIterator(options));
  for (notes->Seek(kReclaimPrefix); notes->Valid() && notes->key().starts_with(kReclaimPrefix); notes->Next())
    news_.range_deleted.push_back(
        {notes->key().ToString().substr(kReclaimPrefix.size()), notes->value().ToString()});
  throw_if_failed(notes->status());
  is_untidy_ = engine_.note(kUntidyKey).has_value();
  if (is_untidy_) policy_.on_deleted_before_start();
}

void Compactor::delete_range(const Span& span, rocksdb::WriteBatch& batch) {
  throw_if_failed(batch.DeleteRange(std::max(span.begin, all_keys().begin), span.end));
  throw_if_failed(batch.Put(reclaim_key(span.begin), span.end));
}

void Compactor::on_range_deleted(const Span& span) {
  const MutexLock lock(mutex_);
  if (news_.range_deleted.size() >= kMostUntoldRangeDeletes) news_.range_deleted.pop_front();
  news_.range_deleted.push_back(span);
  wake();
}

void Compactor::on_deleted(const std::vector<Span>& spans) {
  if (spans.empty()) return;
  const MutexLock lock(mutex_);
  for (const Span& span : spans) news_.deleted.add(span);
  if (!std::exchange(is_untidy_, true)) engine_.set_note(kUntidyKey, "");
}

void Compactor::tidy() {
  const MutexLock lock(mutex_);
  news_.wants_tidying = true;
  wake();
}

void Compactor::wake_if_due(Instant now) {
  const uint64_t counts = tables_written() + refusals();
  if (counts == counts_seen_ && now < rests_until_.load()) return;
  counts_seen_ = counts;
  rests_until_ = kNever;
  wake();
}

void Compactor::wake() {
  thread_->submit([this] { work(); });
}

void Compactor::work() {
  for (bool rests = false; !rests && !stopping_ && !engine_.are_compactions_halted();) {
    tell_news();
    engine_.begin_compacting();
    const CompactionPolicy::Action action = policy_.next(BootClock::now());
    std::visit([this](const auto& what) { carry_out(what); }, action);
    engine_.end_compacting();
    rests = std::holds_alternative<CompactionPolicy::Rest>(action);
  }
}

void Compactor::tell_news() {
  MutexLock lock(mutex_);
  const News news = std::exchange(news_, {});
  lock.unlock();
  for (const Span& span : news.range_deleted) policy_.on_range_deleted(span);
  policy_.on_deleted(news.deleted);
  if (news.wants_tidying) policy_.tidy();
}

void Compactor::carry_out(const CompactionPolicy::Compact& asked) {
  if (!compact(asked.span)) policy_.on_refused();
}

void Compactor::carry_out(const CompactionPolicy::Split& split) {
  for (const Fences& fences : split.fences) {
    if (stopping_) return;
    rocksdb::WriteBatch batch;
    for (const std::string& fence : fences) engine_.check(batch.Delete(fence));
    engine_.write(batch);
    // If they went further, they would have all that they lie in rewritten.
    compact({fences.front(), fences.back()}, &engine_.watch_for_compaction_from(split.level));
  }
}

void Compactor::carry_out(const CompactionPolicy::Join& join) {
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kDisableCompressionOption;  // Which means the store's own.
  options.output_file_size_limit = space().table_bytes;
  for (const SmallTables& run : join.runs) {
    if (stopping_) return;
    // It is refused if a compaction has taken one of them meanwhile. Real errors reach the engine's listener.
    engine_.db().CompactFiles(options, run.names, static_cast<int>(run.level)).PermitUncheckedError();
  }
}

void Compactor::carry_out(const CompactionPolicy::Forget& forget) {
  rocksdb::WriteBatch batch;
  for (const std::string& begin : forget.begins) engine_.check(batch.Delete(reclaim_key(begin)));
  engine_.write(batch);
}

void Compactor::carry_out(const CompactionPolicy::Tidied& /*tidied*/) {
  const MutexLock lock(mutex_);
  if (news_.deleted.empty() && std::exchange(is_untidy_, false)) engine_.set_note(kUntidyKey, std::nullopt);
}

// False if there is no room, or damage is in the way.
bool Compactor::compact(const Span& span, std::atomic<bool>* canceled) {
  const rocksdb::Range range(span.begin, span.end);
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  options.canceled = canceled;
  const rocksdb::Status status = engine_.db().CompactRange(options, &range.start, &range.limit);
  if (DamageWatch::damage_in_compaction() || engine_.are_compactions_halted()) return false;
  if (!stopping_ && !status.IsCompactionTooLarge() && !status.IsManualCompactionPaused())
    engine_.check(status);
  return status.ok();
}

uint64_t Compactor::bytes_in(const Span& span) const {
  rocksdb::DB& db = engine_.db();
  const rocksdb::Range range(span.begin, span.end);
  uint64_t bytes = 0;
  engine_.check(
      db.GetApproximateSizes({.include_memtables = true}, db.DefaultColumnFamily(), &range, 1, &bytes));
  return bytes;
}

uint64_t Compactor::bytes_that_readers_keep() const {
  return std::max(engine_.bytes_that_views_keep(),
                  engine_.checkpoint_links().bytes_of_replaced(engine_.db()));
}

Levels Compactor::levels() const {
  rocksdb::ColumnFamilyMetaData store;
  engine_.db().GetColumnFamilyMetaData(&store);
  Levels levels;
  for (const rocksdb::LevelMetaData& level : store.levels) {
    Level& tables = levels.emplace_back();
    for (const rocksdb::SstFileMetaData& table : level.files)
      tables.push_back({table.name, table.size, table.smallestkey, table.largestkey});
  }
  return levels;
}

}  // namespace larch::storage

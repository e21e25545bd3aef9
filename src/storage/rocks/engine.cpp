#include "storage/rocks/engine.h"

#include <fmt/core.h>
#include <rocksdb/convenience.h>
#include <rocksdb/listener.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/codec.h"
#include "base/log.h"
#include "base/threads/workers.h"
#include "storage/files/stop.h"
#include "storage/rocks/rocks_options.h"

namespace larch::storage {
namespace {

constexpr uint64_t kMostTablesLeftUncompacted = 2 * WritePace::kLevel0FilesAtLeastRate;
constexpr int kCompactionNiceness = 6;
constexpr std::string_view kGapsKey{"\0\0gaps", 6};

uint64_t bytes_in_top_levels(rocksdb::DB& db) {
  uint64_t base_level = 0;
  std::map<std::string, std::string> figures;
  db.GetIntProperty(rocksdb::DB::Properties::kBaseLevel, &base_level);
  db.GetMapProperty(rocksdb::DB::Properties::kCFStats, &figures);
  const auto bytes_in = [&](uint64_t level) -> uint64_t {
    const auto size = figures.find(fmt::format("compaction.L{}.SizeBytes", level));
    return size == figures.end() ? 0 : std::stoull(size->second);
  };
  return bytes_in(0) + bytes_in(base_level);
}

// Not of level 0, which has room of its own, and where a backlog is merged into very large tables.
uint64_t bytes_of_largest_table(rocksdb::DB& db) {
  std::vector<rocksdb::LiveFileMetaData> tables;
  db.GetLiveFilesMetaData(&tables);
  std::erase_if(tables, [](const auto& table) { return table.level == 0; });
  return tables.empty() ? 0 : std::ranges::max(tables, {}, &rocksdb::LiveFileMetaData::size).size;
}

}  // namespace

class Engine::Listener final : public rocksdb::EventListener {
 public:
  explicit Listener(Engine& engine) : engine_(engine) {}

  void OnFlushBegin(rocksdb::DB* db, const rocksdb::FlushJobInfo& /*flush*/) override {
    // The companion's pins are never revoked.
    engine_.fallbacks_.before_flush(*db, {engine_.durable_index_.load()}, [this] {
      return engine_.pinned_memtable_bytes() > engine_.memory_bytes_;
    });
  }
  void OnFlushCompleted(rocksdb::DB* /*db*/, const rocksdb::FlushJobInfo& flush) override {
    engine_.durable_index_ = engine_.bookmark(rocksdb::kPersistedTier).index.value;
    engine_.flushed_bytes_ += flush.table_properties.data_size;
    engine_.measure_backlog();
    if (engine_.are_compactions_halted() && engine_.level0_files_ >= kMostTablesLeftUncompacted)
      stop_on_damage(engine_.folder_,
                     "a compaction can't read a table, and the store can't do without it any longer");
    engine_.pins_.revoke_oldest_while(
        [&] { return engine_.pinned_memtable_bytes() > engine_.memory_bytes_ / 2; }, Pins::Spare::some);
  }
  void OnCompactionCompleted(rocksdb::DB* /*db*/, const rocksdb::CompactionJobInfo& compaction) override {
    if (const auto& damage = DamageWatch::damage_in_compaction(); damage && compaction.status.ok())
      stop_on_damage(engine_.folder_, *damage);
    engine_.compacted_bytes_ += compaction.stats.total_output_bytes;
    engine_.tables_written_ += compaction.output_files.size();
    engine_.limit_.on_ended(compaction.job_id);
    // Listing a large store's tables is slow, so it is done only while they can lift the limit.
    if (engine_.space().has_oversized_table())
      engine_.largest_old_table_bytes_ = bytes_of_largest_table(*engine_.db_);
    engine_.measure_backlog();
  }
  // It runs on the compacting thread, which should yield to requests but never starve.
  void OnCompactionBegin(rocksdb::DB* /*db*/, const rocksdb::CompactionJobInfo& compaction) override {
    ::setpriority(PRIO_PROCESS, ::gettid(), kCompactionNiceness);
    engine_.begin_compacting();
    engine_.limit_.on_begun(compaction.job_id, compaction.input_files);
    engine_.limit_compactions();
    if (compaction.compaction_reason == rocksdb::CompactionReason::kManualCompaction &&
        compaction.base_input_level >= engine_.watched_level_) {
      engine_.watched_level_is_reached_ = true;
    }
  }
  void OnTableFileDeleted(const rocksdb::TableFileDeletionInfo& /*table*/) override {
    engine_.limit_.on_table_deleted();
  }
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* status) override {
    if (reason == rocksdb::BackgroundErrorReason::kCompaction && !engine_.end_compacting()) *status = {};
    engine_.check(*status);
  }

 private:
  Engine& engine_;
};

Engine::Engine(Path folder, const StoreOptions& options)
    : folder_(std::move(folder)),
      most_skips_(std::max(options.most_skips, kSkipsToPassOneKey)),
      memory_bytes_(options.memory_bytes),
      table_bytes_(memtable_bytes(options.memory_bytes)),
      most_free_bytes_(options.most_free_bytes),
      serves_(options.serves),
      may_warn_of_memory_(options.serves),
      pace_(memtable_bytes(options.memory_bytes)),
      gap_cache_(options.most_gaps),
      trails_(options.least_runs_on_trails) {
  check_not_marked_damaged(folder_);
  if (!options.create && !std::filesystem::exists(folder_ / "CURRENT")) {
    throw Damaged((folder_ / "CURRENT").string() + " is missing");
  }
  rocksdb::Options settings = rocks_options(options.memory_bytes);
  settings.create_if_missing = options.create;
  settings.use_direct_reads = !options.page_cache;
  settings.use_direct_io_for_flush_and_compaction = !options.page_cache;
  limit_.add_to(settings);
  settings.listeners.push_back(std::make_shared<Listener>(*this));
  rocksdb::DB* opened = nullptr;
  throw_if_failed(rocksdb::DB::Open(settings, folder_, &opened));
  db_.reset(opened);
  // RocksDB has cut it down to the limit on descriptors, but an open table needn't keep one.
  if (db_->GetDBOptions().max_open_files != settings.max_open_files)
    throw_if_failed(db_->SetDBOptions({{"max_open_files", std::to_string(settings.max_open_files)}}));
  damage_watch_.arm();
  largest_old_table_bytes_ = bytes_of_largest_table(*db_);
  measure_backlog();
  compact_one_at_a_time(space().is_tight());
  durable_index_ = bookmark(rocksdb::kReadAllTier).index.value;
  if (options.serves && tables_ * kMemoryPerTable <= memory_bytes_)
    opener_.emplace([this] { open_tables(); });
}

// Else a server that has just started or taken the lead would open a table for each cold read.
void Engine::open_tables() const {
  adopt_thread({.name = "table-opener", .niceness = kCompactionNiceness});
  for (const std::string& first : first_keys_of_tables()) {
    if (closing_) return;
    const Span within{first + '\0', first + '\1'};
    const rocksdb::Range range(within.begin, within.end);
    uint64_t bytes = 0;
    check(db_->GetApproximateSizes(&range, 1, &bytes));
  }
}

std::vector<std::string> Engine::first_keys_of_tables() const {
  std::vector<rocksdb::LiveFileMetaData> tables;
  db_->GetLiveFilesMetaData(&tables);
  std::vector<std::string> firsts(tables.size());
  std::ranges::transform(tables, firsts.begin(), &rocksdb::LiveFileMetaData::smallestkey);
  std::ranges::sort(firsts);
  firsts.erase(std::unique(firsts.begin(), firsts.end()), firsts.end());
  return firsts;
}

Engine::~Engine() {
  closing_ = true;
  opener_.reset();
  surveyor_.reset();
  rocksdb::CancelAllBackgroundWork(db_.get(), /*wait=*/true);  // Flushes first.
  db_.reset();
  try {
    if (doomed_) delete_store(folder_);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): it is left for the next start.
  }
}

void Engine::check(const rocksdb::Status& status) const {
  if (!status.ok()) or_stop(folder_, [&] { throw_if_failed(status); });
}

View Engine::view(rocksdb::ReadOptions options) {
  if (options.max_skippable_internal_keys == 0) options.max_skippable_internal_keys = most_skips_;
  View view{.trails_edition = trails_.edition()};
  view.gaps = gap_cache_.gaps_for([&] { view.iterator.reset(db_->NewIterator(options)); });
  return view;
}

std::vector<View> Engine::views_of_one_instant(size_t count) {
  std::vector<View> views(count);
  const std::shared_ptr<const Gaps> gaps = gap_cache_.gaps_for([&] {
    rocksdb::ReadOptions options;

    options.fill_cache = false;
    options.max_skippable_internal_keys = most_skips_;
    // No Snapshot: in version 7.8 an iterator goes on reading it, and one that is kept slows seeks after a
    // kill.
    rocksdb::SequenceNumber instant = 0;
    do {
      instant = db_->GetLatestSequenceNumber();
      for (View& view : views) view.iterator.reset(db_->NewIterator(options));
    } while (instant != db_->GetLatestSequenceNumber());
  });
  for (View& view : views) view.gaps = gaps;
  return views;
}

state::Bookmark Engine::bookmark(rocksdb::ReadTier tier) const {
  rocksdb::ReadOptions options;
  options.read_tier = tier;
  std::string encoded;
  const rocksdb::Status status = db_->Get(options, kBookmarkKey, &encoded);
  if (status.IsNotFound()) return {};
  check(status);
  return codec::decode<state::Bookmark>(encoded);
}

Index Engine::durable_index() const {
  const Index flushed{durable_index_.load()};  // First, since a flush's fallback comes before it.
  return std::min(flushed, fallbacks_.oldest());
}

void Engine::start_flush() const {
  rocksdb::FlushOptions options;
  options.wait = false;
  options.allow_write_stall = true;  // Else this call would wait until no stall can follow.
  const rocksdb::Status status = db_->Flush(options);
  // It declines while writes are stopped, and then it is flushing as fast as it can already.
  if (!status.IsTryAgain()) check(status);
}

void Engine::write(rocksdb::WriteBatch& batch) const {
  rocksdb::WriteOptions unlogged;
  unlogged.disableWAL = true;
  check(db_->Write(unlogged, &batch));
}

uint64_t Engine::property(const std::string& name) const {
  uint64_t value = 0;
  db_->GetIntProperty(name, &value);
  return value;
}

void Engine::measure_backlog() {
  MutexLock lock(measuring_);
  rocksdb::DB& db = *db_;
  std::string files;
  uint64_t backlog = 0;
  db.GetProperty(rocksdb::DB::Properties::kNumFilesAtLevelPrefix + "0", &files);
  db.GetIntProperty(rocksdb::DB::Properties::kEstimatePendingCompactionBytes, &backlog);
  level0_files_ = files.empty() ? 0 : std::stoull(files);
  top_levels_bytes_ = bytes_in_top_levels(db);
  // A large kill shrinks the last level, and with it every other level's target, so RocksDB counts a backlog
  // in proportion to the store. No write caused that, and none is slowed by it.
  uint64_t stored = 0;
  db.GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &stored);
  pace_.set_backlog(level0_files_, backlog - std::min(backlog, stored));
  lock.unlock();
  count_tables();
  limit_compactions();
}

void Engine::count_tables() {
  uint64_t tables = 0;
  std::string files;
  for (int level = 0;
       db_->GetProperty(rocksdb::DB::Properties::kNumFilesAtLevelPrefix + std::to_string(level), &files);
       ++level)
    tables += std::stoull(files);
  tables_ = tables;
  if (tables * kMemoryPerTable <= memory_bytes_ || !may_warn_of_memory_.exchange(false)) return;
  log::warning(
      "too little memory: {} tables need {} MiB, and the store has {} MiB, so cold reads will be slow",
      tables, (tables * kMemoryPerTable >> 20) + 1, memory_bytes_ >> 20);
}

void Engine::limit_compactions() {
  const MutexLock lock(measuring_);
  limit_.set(*db_, space());
  refusals_ = property(rocksdb::DB::Properties::kBackgroundErrors);  // Any other error stops the process.
}

bool Engine::end_compacting() {
  const std::optional<std::string> damage = DamageWatch::damage_in_compaction();
  DamageWatch::set_compacting(false);
  if (!damage) return true;
  limit_.halt(true);
  damage_watch_.note_flaw(*damage);
  return false;
}

std::atomic<bool>& Engine::watch_for_compaction_from(size_t level) {
  watched_level_ = static_cast<int>(level);
  watched_level_is_reached_ = false;
  return watched_level_is_reached_;
}

// Of memtables that have been flushed, but that a view still reads.
uint64_t Engine::pinned_memtable_bytes() const {
  const uint64_t all = property(rocksdb::DB::Properties::kSizeAllMemTables);
  return all - std::min(all, property(rocksdb::DB::Properties::kCurSizeAllMemTables));
}

std::map<std::string, uint64_t> Engine::counters() {
  using Properties = rocksdb::DB::Properties;
  return {{"file_bytes", property(Properties::kLiveSstFilesSize)},
          {"memory_bytes", property(Properties::kBlockCacheUsage)},
          {"memory_limit_bytes", memory_bytes_},
          {"memory_needed_bytes", tables_ * kMemoryPerTable},
          {"tables", tables_},
          {"memtable_bytes", property(Properties::kSizeAllMemTables)},
          {"compaction_backlog_bytes", property(Properties::kEstimatePendingCompactionBytes)},
          {"write_limit_bytes_per_second", property(Properties::kActualDelayedWriteRate)},
          {"write_pace_bytes_per_second", pace_.bytes_per_second()},
          {"level0_files", level0_files_},
          {"flushed_bytes", flushed_bytes_},
          {"compacted_bytes", compacted_bytes_},
          {"views_revoked", pins_.revoked()},
          {"gaps", gap_cache_.gaps_for([] {})->size()}};
}

std::optional<std::string> Engine::note(std::string_view key) const {
  std::string text;
  const rocksdb::Status status = db_->Get({}, key, &text);
  if (status.IsNotFound()) return std::nullopt;
  throw_if_failed(status);
  return text;
}

void Engine::set_note(std::string_view key, std::optional<std::string_view> text) const {
  rocksdb::WriteBatch batch;
  check(text ? batch.Put(key, *text) : batch.Delete(key));
  write(batch);
}

void Engine::start_surveys(std::optional<Span> (*gap_around)(Engine&, const std::string&)) {
  Surveyor::Store store{
      [this, gap_around](const std::string& position) { return gap_around(*this, position); },
      [this](const std::string& text) { set_note(kGapsKey, text); }};
  surveyor_.emplace(gap_cache_, std::move(store), note(kGapsKey));
}

void Engine::survey_later(std::string_view position) {
  if (surveyor_) surveyor_->survey_later(position);
}

void Engine::wait_for_surveys() {
  if (surveyor_) surveyor_->wait_until_idle();
}

uint64_t Engine::bytes_that_views_keep() const {
  const uint64_t all = property(rocksdb::DB::Properties::kTotalSstFilesSize);
  return all - std::min(all, property(rocksdb::DB::Properties::kLiveSstFilesSize));
}

void Engine::revoke_idle_scans() {
  pins_.revoke_idle_scans_while([&] { return bytes_that_views_keep() > table_bytes_; });
}

void Engine::revoke_views_that_eat_the_reserve() {
  pins_.revoke_oldest_while([&] { return space().is_desperate() && bytes_that_views_keep() > table_bytes_; },
                            Pins::Spare::none);
}

bool Engine::checkpoints_eat_the_reserve() {
  return space().is_desperate() && checkpoint_links_.bytes_of_replaced(*db_) > table_bytes_;
}

DiskSpace Engine::space() const {
  std::error_code error;
  const std::filesystem::space_info disk = std::filesystem::space(folder_, error);
  if (error) stop_on_disk_error(fmt::format("cannot examine {}: {}", folder_.string(), error.message()));
  return {.capacity = disk.capacity,
          .free = std::min<uint64_t>(disk.available, most_free_bytes_),
          .stored = property(rocksdb::DB::Properties::kLiveSstFilesSize),
          .unflushed = property(rocksdb::DB::Properties::kCurSizeAllMemTables),
          .table_bytes = table_bytes_,
          .top_levels = top_levels_bytes_,
          .largest_old_table = largest_old_table_bytes_};
}

}  // namespace larch::storage

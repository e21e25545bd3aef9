#include "storage/rocks/engine.h"

#include <fmt/core.h>
#include <rocksdb/convenience.h>
#include <rocksdb/listener.h>
#include <sys/resource.h>
#include <unistd.h>

#include <latch>

#include "base/codec.h"
#include "storage/compaction/spent_tables.h"
#include "storage/compaction/wide_tables.h"
#include "storage/files/stop.h"
#include "storage/rocks/rocks_cursor.h"
#include "storage/rocks/rocks_options.h"

namespace larch::storage {
namespace {

constexpr int kCompactionNiceness = 6;
constexpr size_t kMostWaitingSurveys = 64;
constexpr size_t kMostWaitingReclaims = 1 << 16;
constexpr uint64_t kTablesBetweenJoins = 32;
constexpr uint64_t kMostTablesTidied = 48;
constexpr uint64_t kTablesInSlice = 2;
// A slice has a table of the level above at each end, and both must fit.
constexpr uint64_t kWideTablesInRoom = 3;
// Tables that were written with more memory are larger, and a few of them must fit all the same.
constexpr uint64_t kOldTablesInRoom = 6;
constexpr uint64_t kNoLimit = uint64_t{1} << 62;
constexpr Duration kReclaimRetry = 5s;

// Notes for the next start. They only say where to look, so an old one costs a little work and is never
// wrong.
constexpr std::string_view kGapsKey{"\0\0gaps", 6};
constexpr std::string_view kReclaimPrefix{"\0\0reclaim", 9};
constexpr std::string_view kUntidyKey{"\0\0untidy", 8};
constexpr Duration kNoteInterval = 1s;

std::string reclaim_key(const std::string& begin) { return std::string(kReclaimPrefix) + begin; }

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

  void OnFlushCompleted(rocksdb::DB* /*db*/, const rocksdb::FlushJobInfo& flush) override {
    engine_.durable_index_ = engine_.bookmark(rocksdb::kPersistedTier).index.value;
    engine_.flushed_bytes_ += flush.table_properties.data_size;
    engine_.measure_backlog();
    engine_.pins_.revoke_oldest_while(
        [&] { return engine_.pinned_memtable_bytes() > engine_.most_pinned_bytes_; }, Pins::Spare::some);
  }
  void OnCompactionCompleted(rocksdb::DB* /*db*/, const rocksdb::CompactionJobInfo& compaction) override {
    engine_.compacted_bytes_ += compaction.stats.total_output_bytes;
    engine_.tables_since_join_ += compaction.output_files.size();
    engine_.note_compaction_ended(compaction.job_id);
    engine_.measure_backlog();
  }
  // It runs on the compacting thread, which should yield to requests but never starve.
  void OnCompactionBegin(rocksdb::DB* /*db*/, const rocksdb::CompactionJobInfo& compaction) override {
    ::setpriority(PRIO_PROCESS, ::gettid(), kCompactionNiceness);
    engine_.note_compaction_begun(compaction.job_id, compaction.input_files);
    if (compaction.compaction_reason == rocksdb::CompactionReason::kManualCompaction &&
        compaction.base_input_level >= engine_.fenced_level_) {
      engine_.fences_have_arrived_ = true;
    }
  }
  // Else the next compaction could take the size of the last one's inputs on top of its room.
  void OnTableFileDeleted(const rocksdb::TableFileDeletionInfo& /*table*/) override { engine_.apply_limit(); }
  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status* status) override {
    engine_.check(*status);
  }

 private:
  Engine& engine_;
};

Engine::Engine(Path folder, const StoreOptions& options)
    : folder_(std::move(folder)),
      most_skips_(std::max(options.most_skips, kSkipsToPassOneKey)),
      most_pinned_bytes_(options.memory_bytes / 2),
      table_bytes_(memtable_bytes(options.memory_bytes)),
      most_free_bytes_(options.most_free_bytes),
      pace_(memtable_bytes(options.memory_bytes)),
      gap_cache_(options.most_gaps),
      trails_(options.least_runs_on_trails),
      killed_([this](const Span& span) { return bytes_in(span); }, table_bytes_,
              options.bytes_worth_reclaiming) {
  check_not_marked_damaged(folder_);
  if (!options.create && !std::filesystem::exists(folder_ / "CURRENT")) {
    throw Damaged((folder_ / "CURRENT").string() + " is missing");
  }
  rocksdb::Options settings = rocks_options(options.memory_bytes);
  settings.create_if_missing = options.create;
  settings.use_direct_reads = !options.page_cache;
  settings.use_direct_io_for_flush_and_compaction = !options.page_cache;
  settings.compaction_thread_limiter = compaction_limit_;
  settings.listeners.push_back(std::make_shared<Listener>(*this));
  rocksdb::DB* opened = nullptr;
  throw_if_failed(rocksdb::DB::Open(settings, folder_, &opened));
  db_.reset(opened);
  damage_watch_.arm();
  table_files_ = db_->GetDBOptions().sst_file_manager;
  largest_old_table_bytes_ = bytes_of_largest_table(*db_);
  measure_backlog();
  compact_one_at_a_time(space().is_tight());
  durable_index_ = bookmark(rocksdb::kReadAllTier).index.value;
  surveyor_.emplace(WorkerOptions{.name = "larch-survey", .most_waiting = kMostWaitingSurveys});
  reclaimer_.emplace(WorkerOptions{.name = "larch-reclaim", .most_waiting = kMostWaitingReclaims});
  resume_chores();
}

void Engine::resume_chores() {
  const std::string end = all_keys().begin;
  const rocksdb::Slice upper_bound = end;
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = &upper_bound;
  const std::unique_ptr<rocksdb::Iterator> notes(db_->NewIterator(options));
  for (notes->Seek(kReclaimPrefix); notes->Valid() && notes->key().starts_with(kReclaimPrefix);
       notes->Next()) {
    reclaim_later({notes->key().ToString().substr(kReclaimPrefix.size()), notes->value().ToString()});
  }
  throw_if_failed(notes->status());
  notes->Seek(kUntidyKey);
  is_untidy_ = notes->Valid() && notes->key() == kUntidyKey;
  if (is_untidy_) deleted_before_start_.add(Span::subtree({}));

  const rocksdb::Status status = db_->Get({}, kGapsKey, &noted_gaps_);
  if (status.IsNotFound()) {
    noted_gaps_ = codec::encode(std::vector<std::string>());
  } else {
    throw_if_failed(status);
  }
  std::latch begun(1);  // Once in hand, a chore can't be crowded out by later ones.
  surveyor_->submit([this, &begun, positions = codec::decode<std::vector<std::string>>(noted_gaps_)] {
    begun.count_down();
    for (const std::string& position : positions) {
      if (!closing_) survey(position);
    }
    if (!closing_) next_note_ = {};
  });
  begun.wait();
}

Engine::~Engine() {
  closing_ = true;
  db_->DisableManualCompaction();
  surveyor_.reset();
  reclaimer_.reset();
  if (next_note_ != kNever) note_gaps();
  rocksdb::CancelAllBackgroundWork(db_.get(), /*wait=*/true);  // Flushes first.
  db_.reset();
  std::error_code left_for_the_next_start;
  if (doomed_) std::filesystem::remove_all(folder_, left_for_the_next_start);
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
  const std::lock_guard lock(pace_mutex_);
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
  limit_compactions();
}

void Engine::note_compaction_begun(int job, const std::vector<std::string>& inputs) {
  uint64_t bytes = 0;
  for (const std::string& table : inputs) {
    std::error_code left_to_the_compaction;
    const uint64_t size = std::filesystem::file_size(table, left_to_the_compaction);
    if (!left_to_the_compaction) bytes += size;
  }
  const std::lock_guard lock(pace_mutex_);
  running_inputs_[job] = bytes;
  limit_compactions();
}

void Engine::note_compaction_ended(int job) {
  const std::lock_guard lock(pace_mutex_);
  running_inputs_.erase(job);
  // Listing a large store's tables is slow, so it is done only while they can lift the limit.
  if (kOldTablesInRoom * largest_old_table_bytes_ > kTablesThatOneDrags * table_bytes_)
    largest_old_table_bytes_ = bytes_of_largest_table(*db_);
}

uint64_t Engine::room_for_compactions(uint64_t running) const {
  return std::max(space().room_for_compactions(running), kOldTablesInRoom * largest_old_table_bytes_);
}

void Engine::limit_compactions() {
  uint64_t running = 0;
  for (const auto& [job, bytes] : running_inputs_) running += bytes;
  allowed_inputs_ = room_for_compactions(running);
  apply_limit();
  refusals_ = property(rocksdb::DB::Properties::kBackgroundErrors);  // Any other error stops the process.
}

// RocksDB refuses a compaction if the tables, the inputs of all compactions and the buffer would pass the
// maximum. It tries one of its own again each second. The maximum alone would fail flushes too.
void Engine::apply_limit() {
  if (allowed_inputs_ == 0) return;  // The store is still opening.
  const std::lock_guard lock(limit_mutex_);
  table_files_->SetCompactionBufferSize(kNoLimit - table_files_->GetTotalSize() - allowed_inputs_);
  table_files_->SetMaxAllowedSpaceUsage(kNoLimit);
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

void Engine::survey_later(std::string_view position) {
  surveyor_->submit([this, position = std::string(position)] { survey(position); });
}

void Engine::survey(const std::string& position) {
  gap_cache_.begin_survey(position);
  const View now = view({});
  Seeker seeker(*this, now, all_keys(), Seeker::Purpose::survey);
  Span empty = all_keys();
  if (seeker.seek(position)) empty.end = seeker.key();
  if (seeker.seek_before(position)) empty.begin = std::string(seeker.key()) + '\0';
  const bool worth_keeping = seeker.deleted_runs_met() > 0 && !closing_;
  gap_cache_.end_survey(worth_keeping ? std::optional(empty) : std::nullopt);
  if (BootClock::now() >= next_note_) note_gaps();
}

void Engine::note_gaps() {
  next_note_ = BootClock::now() + kNoteInterval;
  std::string ends = codec::encode(gap_cache_.gaps_for([] {})->ends());
  if (ends == noted_gaps_) return;
  noted_gaps_ = std::move(ends);
  rocksdb::WriteBatch batch;
  check(batch.Put(kGapsKey, noted_gaps_));
  write(batch);
}

void Engine::delete_range(const Span& span, rocksdb::WriteBatch& batch) const {
  check(batch.DeleteRange(std::max(span.begin, all_keys().begin), span.end));
  check(batch.Put(reclaim_key(span.begin), span.end));
}

void Engine::reclaim_later(const Span& cleared) {
  reclaimer_->submit([this, cleared] {
    if (killed_.add(cleared)) reclaim();
  });
}

void Engine::resume_reclaiming_if_due(Instant now) {
  if (now < next_reclaim_.load()) return;
  next_reclaim_ = kNever;
  reclaimer_->submit([this] { reclaim(); });
}

// Version 7.8 doesn't count the keys under a range delete when it chooses what to compact.
void Engine::reclaim() {
  const std::vector<std::string> ended = killed_.sweep([this](const KilledSpans::Stretch& stretch) {
    // What a huge kill rewrites is little beside what it may free.
    const bool is_huge = stretch.killed_bytes > kMostTablesTidied * table_bytes_;
    const bool must_wait = !is_huge && space().is_short(/*was_short=*/true) &&
                           !has_room_for_copy(2 * (stretch.live_bytes + table_bytes_));
    if (!must_wait && compact(stretch.around)) return true;
    next_reclaim_ = BootClock::now() + kReclaimRetry;
    return false;
  });
  if (closing_ || ended.empty()) return;
  rocksdb::WriteBatch batch;
  for (const std::string& begin : ended) check(batch.Delete(reclaim_key(begin)));
  write(batch);
}

uint64_t Engine::bytes_that_views_keep() const {
  const uint64_t all = property(rocksdb::DB::Properties::kTotalSstFilesSize);
  return all - std::min(all, property(rocksdb::DB::Properties::kLiveSstFilesSize));
}

// For a disk that is short. While views or checkpoints keep replaced tables, each rewrite is likely to add to
// those. It must never ask for more than the reserve has for compactions, or a short disk would stay short.
bool Engine::has_room_for_copy(uint64_t bytes) {
  const DiskSpace disk = space();
  return std::max(bytes_that_views_keep(), checkpoint_links_.bytes_of_replaced(*db_)) <= table_bytes_ &&
         disk.free > disk.unflushed + std::min(disk.stored, bytes);
}

uint64_t Engine::bytes_in(const Span& span) const {
  const rocksdb::Range range(span.begin, span.end);
  uint64_t bytes = 0;
  check(db_->GetApproximateSizes({.include_memtables = true}, db_->DefaultColumnFamily(), &range, 1, &bytes));
  return bytes;
}

// A compaction also takes what lies between the tables that it is for. Slices leave that out.
bool Engine::compact(const Span& span) {
  if (compact_whole(span)) return true;
  for (std::string begin = span.begin; begin <= span.end;) {
    const std::string last = std::min(last_key_of_slice(begin), span.end);
    if (!compact_whole({begin, last})) return false;
    begin = last + '\0';
  }
  return true;
}

// Each level may get a wide table on the way down.
bool Engine::compact_whole(const Span& span) {
  for (int tries = 0; tries < db_->NumberLevels() && !closing_; ++tries) {
    if (try_compacting(span)) return true;
    if (!split_wide_tables(span, room_for_compactions() / kWideTablesInRoom)) break;
  }
  return false;
}

bool Engine::try_compacting(const Span& span, std::atomic<bool>* canceled) {
  const rocksdb::Range range(span.begin, span.end);
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  options.canceled = canceled;
  const rocksdb::Status status = db_->CompactRange(options, &range.start, &range.limit);
  if (!closing_ && !status.IsCompactionTooLarge() && !status.IsManualCompactionPaused()) check(status);
  return status.ok();
}

bool Engine::split_wide_tables(const Span& span, uint64_t most_bytes) {
  bool found = false;
  for (int level = 1; level + 1 < db_->NumberLevels(); ++level) {
    rocksdb::ColumnFamilyMetaData store;
    db_->GetColumnFamilyMetaData(&store);
    for (const std::vector<std::string>& fences : fences_for_wide_tables(store, level, span, most_bytes)) {
      if (closing_) return false;
      found = true;
      rocksdb::WriteBatch batch;
      for (const std::string& fence : fences) check(batch.Delete(fence));
      write(batch);
      // If they went further, they would have all that they lie in rewritten.
      fenced_level_ = level;
      fences_have_arrived_ = false;
      try_compacting({fences.front(), fences.back()}, &fences_have_arrived_);
    }
  }
  return found;
}

void Engine::split_wide_tables_if_due() {
  const uint64_t refusals = refusals_;
  if (std::exchange(refusals_seen_, refusals) == refusals) return;
  reclaimer_->submit([this] { split_wide_tables(all_keys(), room_for_compactions()); });
}

void Engine::join_small_tables_if_due() {
  if (tables_since_join_ < kTablesBetweenJoins) return;
  tables_since_join_ = 0;
  reclaimer_->submit([this] { join_small_tables(*db_, table_bytes_, closing_); });
}

std::string Engine::last_key_of_slice(const std::string& begin) const {
  std::vector<rocksdb::LiveFileMetaData> tables;
  db_->GetLiveFilesMetaData(&tables);
  std::erase_if(tables, [&](const auto& table) { return table.largestkey < begin; });
  std::ranges::sort(tables, {}, &rocksdb::LiveFileMetaData::largestkey);
  uint64_t bytes = 0;
  for (const rocksdb::LiveFileMetaData& table : tables) {
    bytes += table.size;
    if (bytes >= kTablesInSlice * table_bytes_) return table.largestkey;
  }
  return std::max(begin, all_keys().end);
}

void Engine::note_deleted(const std::vector<Span>& spans) {
  if (spans.empty()) return;
  for (const Span& span : spans) deleted_.add(span);
  const std::lock_guard lock(untidy_mutex_);
  has_new_kills_ = true;
  if (std::exchange(is_untidy_, true)) return;
  rocksdb::WriteBatch batch;
  check(batch.Put(kUntidyKey, {}));
  write(batch);
}

void Engine::tidy() {
  start_flush();
  if (reclaimer_->queued() == 0) reclaimer_->submit([this] { compact_deleted(); });
}

void Engine::compact_deleted() {
  uint64_t tidied = 0;  // A large kill's space may be waiting behind this chore.
  const auto compact_if_room = [&](const Span& slice) {
    if (closing_ || tidied > kMostTablesTidied * table_bytes_ ||
        !has_room_for_copy(top_levels_bytes_ + kTablesThatOneDrags * table_bytes_)) {
      return false;
    }
    tidied += std::max(bytes_in(slice), table_bytes_);
    return compact(slice) && !closing_;
  };
  const auto last_key = std::bind_front(&Engine::last_key_of_slice, this);
  std::unique_lock lock(untidy_mutex_);
  has_new_kills_ = false;
  lock.unlock();
  if (!deleted_.sweep(last_key, compact_if_room) || !deleted_before_start_.sweep(last_key, compact_if_room))
    return;
  lock.lock();
  if (has_new_kills_ || !std::exchange(is_untidy_, false)) return;
  rocksdb::WriteBatch batch;
  check(batch.Delete(kUntidyKey));
  write(batch);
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
          .top_levels = top_levels_bytes_};
}

void Engine::wait_for_chores() {
  surveyor_->wait_until_idle();
  reclaimer_->wait_until_idle();
}

}  // namespace larch::storage

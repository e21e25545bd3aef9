#pragma once

#include <rocksdb/concurrent_task_limiter.h>
#include <rocksdb/db.h>
#include <rocksdb/sst_file_manager.h>

#include <atomic>
#include <memory>
#include <mutex>

#include "base/threads/workers.h"
#include "storage/compaction/checkpoint_links.h"
#include "storage/compaction/deleted_spans.h"
#include "storage/compaction/killed_spans.h"
#include "storage/compaction/write_pace.h"
#include "storage/files/disk_space.h"
#include "storage/rocks/damage_watch.h"
#include "storage/rocks/gap_cache.h"
#include "storage/rocks/pins.h"
#include "storage/rocks/rocks_store.h"
#include "storage/rocks/trails.h"

namespace larch::storage {

// One instant of the database, with the gaps and trails that hold in it.
struct View {
  std::unique_ptr<rocksdb::Iterator> iterator;
  std::shared_ptr<const Gaps> gaps;
  uint64_t trails_edition = 0;
};

// With fewer, a seek could give up among the versions of a single key, again and again.
inline constexpr uint64_t kSkipsToPassOneKey = 32;

// The open database and its background work, shared by a RocksStore and the views pinned from it.
class Engine {
 public:
  Engine(Path folder, const StoreOptions& options);
  ~Engine();

  rocksdb::DB& db() const { return *db_; }
  const Path& folder() const { return folder_; }
  GapCache& gap_cache() { return gap_cache_; }
  Trails& trails() { return trails_; }
  WritePace& pace() { return pace_; }
  Pins& pins() { return pins_; }
  CheckpointLinks& checkpoint_links() { return checkpoint_links_; }
  uint64_t most_skips() const { return most_skips_; }
  // Stops the process unless the status is ok.
  void check(const rocksdb::Status& status) const;

  // Unless the options say otherwise, its iterator gives up after most_skips().
  View view(rocksdb::ReadOptions options);
  // For long scans: they leave the cache as it is.
  std::vector<View> views_of_one_instant(size_t count);
  state::Bookmark bookmark(rocksdb::ReadTier tier) const;
  Index durable_index() const { return {durable_index_.load()}; }
  void start_flush() const;
  uint64_t unflushed_memtables() const { return property(rocksdb::DB::Properties::kNumImmutableMemTable); }
  void write(rocksdb::WriteBatch& batch) const;
  std::map<std::string, uint64_t> counters();

  // Looks in the background for a run of deleted keys around this position, and remembers it as a gap.
  void survey_later(std::string_view position);
  // Adds a range delete, and a note that its space is to be reclaimed, which outlasts a restart.
  void delete_range(const Span& span, rocksdb::WriteBatch& batch) const;
  void reclaim_later(const Span& cleared);
  // Tries again what had to wait for want of room.
  void resume_reclaiming_if_due(Instant now);
  // Point deletes free nothing until a compaction happens to reach them. tidy() has those compacted that
  // have been noted since the last time.
  void note_deleted(const std::vector<Span>& spans);
  void tidy();
  void revoke_idle_scans();
  void revoke_views_that_eat_the_reserve();
  bool checkpoints_eat_the_reserve();
  void join_small_tables_if_due();
  // So that RocksDB's own compactions fit, once one has been refused for want of room.
  void split_wide_tables_if_due();
  DiskSpace space() const;
  void compact_one_at_a_time(bool singly) { compaction_limit_->SetMaxOutstandingTask(singly ? 1 : -1); }
  void wait_for_chores();
  bool closing() const { return closing_; }
  void delete_when_closed() { doomed_ = true; }

 private:
  class Listener;

  void resume_chores();
  void survey(const std::string& position);
  void note_gaps();
  uint64_t property(const std::string& name) const;
  void measure_backlog();
  void note_compaction_begun(int job, const std::vector<std::string>& inputs);
  void note_compaction_ended(int job);
  uint64_t room_for_compactions(uint64_t running = 0) const;
  void limit_compactions();
  void apply_limit();
  uint64_t pinned_memtable_bytes() const;
  void reclaim();
  uint64_t bytes_that_views_keep() const;
  bool has_room_for_copy(uint64_t bytes);
  void compact_deleted();
  std::string last_key_of_slice(const std::string& begin) const;
  // These are false if there is no room.
  bool compact(const Span& span);
  bool compact_whole(const Span& span);
  bool try_compacting(const Span& span, std::atomic<bool>* canceled = nullptr);
  // Returns whether there were any.
  bool split_wide_tables(const Span& span, uint64_t most_bytes);
  uint64_t bytes_in(const Span& span) const;

  const Path folder_;
  DamageWatch damage_watch_{folder_};
  const uint64_t most_skips_;
  const uint64_t most_pinned_bytes_;
  const uint64_t table_bytes_;
  const uint64_t most_free_bytes_;
  // None may run before their room is limited.
  const std::shared_ptr<rocksdb::ConcurrentTaskLimiter> compaction_limit_{
      rocksdb::NewConcurrentTaskLimiter("compactions", 0)};
  std::shared_ptr<rocksdb::SstFileManager> table_files_;
  std::atomic<uint64_t> allowed_inputs_ = 0;
  std::mutex limit_mutex_;  // So that the last total to be read is the last to be used.
  std::atomic<uint64_t> largest_old_table_bytes_ = 0;
  std::atomic<bool> closing_ = false;
  std::atomic<bool> doomed_ = false;
  std::atomic<uint64_t> durable_index_ = 0;
  std::atomic<uint64_t> flushed_bytes_ = 0;
  std::atomic<uint64_t> compacted_bytes_ = 0;
  std::atomic<uint64_t> level0_files_ = 0;
  std::atomic<uint64_t> top_levels_bytes_ = 0;
  std::atomic<uint64_t> tables_since_join_ = 0;
  std::atomic<uint64_t> refusals_ = 0;
  uint64_t refusals_seen_ = 0;  // The writing thread's.
  // While fences sink: the level that they are for, and whether they are about to leave it.
  std::atomic<int> fenced_level_ = 0;
  std::atomic<bool> fences_have_arrived_ = false;
  std::mutex pace_mutex_;                   // So that the last backlog to be read is the last to be set.
  std::map<int, uint64_t> running_inputs_;  // In bytes, by compaction. Guarded by that mutex.
  WritePace pace_;
  GapCache gap_cache_;
  Trails trails_;
  // The surveying thread's.
  std::string noted_gaps_;
  Instant next_note_ = kNever;  // Not before the last run's gaps have been found again.
  KilledSpans killed_;          // The reclaiming thread's.
  std::atomic<Instant> next_reclaim_ = kNever;
  Pins pins_;
  CheckpointLinks checkpoint_links_;
  DeletedSpans deleted_;
  DeletedSpans deleted_before_start_;
  std::mutex untidy_mutex_;
  bool is_untidy_ = false;  // As the store's note has it. Guarded by that mutex, as is the next.
  bool has_new_kills_ = false;
  std::unique_ptr<rocksdb::DB> db_;
  std::optional<Chores> surveyor_;
  std::optional<Chores> reclaimer_;
};

}  // namespace larch::storage

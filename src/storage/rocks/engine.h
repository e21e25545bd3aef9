#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <memory>
#include <thread>

#include "base/threads/mutex.h"
#include "storage/compaction/write_pace.h"
#include "storage/files/disk_space.h"
#include "storage/gaps/gap_cache.h"
#include "storage/gaps/surveyor.h"
#include "storage/gaps/trails.h"
#include "storage/rocks/checkpoint_links.h"
#include "storage/rocks/compaction_limit.h"
#include "storage/rocks/damage_watch.h"
#include "storage/rocks/fallbacks.h"
#include "storage/rocks/pins.h"
#include "storage/rocks/store_options.h"

namespace larch::storage {

// One instant of the database, with the gaps and trails that hold in it.
struct View {
  std::unique_ptr<rocksdb::Iterator> iterator;
  std::shared_ptr<const Gaps> gaps;
  uint64_t trails_edition = 0;
};

// With fewer, a seek could give up among the versions of a single key, again and again.
inline constexpr uint64_t kSkipsToPassOneKey = 32;

// The open database, shared by a RocksStore and the views pinned from it.
class Engine {
 public:
  Engine(Path folder, const StoreOptions& options);
  ~Engine();

  rocksdb::DB& db() const { return *db_; }
  const Path& folder() const { return folder_; }
  GapCache& gap_cache() { return gap_cache_; }
  Trails& trails() { return trails_; }
  WritePace& pace() { return pace_; }
  DamageWatch& damage_watch() { return damage_watch_; }
  Fallbacks& fallbacks() { return fallbacks_; }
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
  Index durable_index() const;
  void start_flush() const;
  uint64_t unflushed_memtables() const { return property(rocksdb::DB::Properties::kNumImmutableMemTable); }
  void write(rocksdb::WriteBatch& batch) const;
  std::map<std::string, uint64_t> counters();

  std::vector<std::string> first_keys_of_tables() const;  // Sorted, and each once.

  // Under a key below all_keys(), for the next start.
  std::optional<std::string> note(std::string_view key) const;
  void set_note(std::string_view key, std::optional<std::string_view> text) const;

  // See Surveyor. Until the first call, the others do nothing.
  void start_surveys(std::optional<Span> (*gap_around)(Engine&, const std::string&));
  void survey_later(std::string_view position);
  void wait_for_surveys();

  DiskSpace space() const;
  uint64_t bytes_that_views_keep() const;
  void revoke_idle_scans();
  void revoke_views_that_eat_the_reserve();
  bool checkpoints_eat_the_reserve();

  // A compacting thread's calls. If a server's has met damage in between, the second is false, and
  // compactions are halted. The server stops only if it can't do without them until its store has been
  // replaced.
  void begin_compacting() const { DamageWatch::set_compacting(serves_); }
  bool end_compacting();
  bool are_compactions_halted() const { return limit_.is_halted(); }
  void resume_compactions() { limit_.halt(false); }
  void compact_one_at_a_time(bool singly) { limit_.run_singly(singly); }
  uint64_t tables_written() const { return tables_written_; }  // By compactions.
  uint64_t refusals() const { return refusals_; }              // Of RocksDB's own, for want of room.
  // The result is set once a manual compaction takes tables of that level, or a lower one.
  std::atomic<bool>& watch_for_compaction_from(size_t level);

  bool closing() const { return closing_; }
  void delete_when_closed() { doomed_ = true; }

 private:
  class Listener;

  uint64_t property(const std::string& name) const;
  void measure_backlog();
  void count_tables();
  void open_tables() const;
  void limit_compactions();
  uint64_t pinned_memtable_bytes() const;

  const Path folder_;
  DamageWatch damage_watch_{folder_};
  const uint64_t most_skips_;
  const uint64_t memory_bytes_;
  const uint64_t table_bytes_;
  const uint64_t most_free_bytes_;
  const bool serves_;
  std::atomic<bool> closing_ = false;
  std::atomic<bool> doomed_ = false;
  std::atomic<uint64_t> durable_index_ = 0;
  std::atomic<uint64_t> flushed_bytes_ = 0;
  std::atomic<uint64_t> compacted_bytes_ = 0;
  std::atomic<uint64_t> tables_ = 0;
  std::atomic<bool> may_warn_of_memory_;
  std::atomic<uint64_t> level0_files_ = 0;
  std::atomic<uint64_t> top_levels_bytes_ = 0;
  std::atomic<uint64_t> largest_old_table_bytes_ = 0;
  std::atomic<uint64_t> tables_written_ = 0;
  std::atomic<uint64_t> refusals_ = 0;
  std::atomic<int> watched_level_ = 0;
  std::atomic<bool> watched_level_is_reached_ = false;
  Mutex measuring_;  // So that the last backlog and space to be read are the last to be set.
  Fallbacks fallbacks_{folder_};
  CompactionLimit limit_;
  WritePace pace_;
  GapCache gap_cache_;
  Trails trails_;
  Pins pins_;
  CheckpointLinks checkpoint_links_;
  std::unique_ptr<rocksdb::DB> db_;
  std::optional<Surveyor> surveyor_;
  std::optional<std::jthread> opener_;
};

}  // namespace larch::storage

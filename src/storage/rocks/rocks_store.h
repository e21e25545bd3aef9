#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <stop_token>
#include <string>

#include "base/time.h"
#include "state/store.h"
#include "storage/checkpoint/checkpoint.h"
#include "storage/files/disk_space.h"
#include "storage/files/file.h"
#include "storage/rocks/store_options.h"

namespace larch::storage {

class Clearing;
class Compactor;
class Companion;
class Engine;

// The store on RocksDB, without its write-ahead log. Once it is open, an I/O error or a failed checksum stops
// the process (see stop.h). Cursors must not outlive it; pinned views may.
class RocksStore final : public state::Store {
 public:
  // Throws Damaged.
  RocksStore(const Path& folder, const StoreOptions& options);
  // The last of the store and its pinned views to go makes every write durable.
  ~RocksStore() override;

  std::optional<std::string> get(std::string_view key) override;
  std::unique_ptr<Cursor> cursor(Span span) override;
  void write(const state::Changes& changes) override;
  state::Bookmark bookmark() override;
  Index durable_index() override;  // Never waits.
  void start_flush() override;
  // See Fallbacks. It may be null.
  void set_companion(Companion* companion);
  // While views keep flushed memtables of over half the memory, old ones are revoked (see Pins), and
  // throw `view_lost`.
  std::shared_ptr<Reader> pin(state::Grip grip) override;
  size_t room_for_views() const override { return options_.memory_bytes / 2; }
  std::vector<std::string> landmarks() override;
  std::unique_ptr<Cursor> scout(Span span) override;

  // Any thread's calls.
  // Makes `folder` a store of its own that has every write so far, mostly of hard links. Waits for a flush.
  // Throws std::runtime_error, and may then be tried again.
  void checkpoint(const Path& folder);
  std::vector<CheckpointFile> tables();  // Oldest first.
  // See scrub_table. If it is beyond mending and still in use, notes the flaw and throws Damaged.
  void check_table(const CheckpointFile& table, const std::function<void(uint64_t)>& after_read);
  // Likewise. A running store never reads it back, and RocksDB takes some damage there for a torn tail.
  void check_manifest();
  // Checks each, and the MANIFEST. If all are sound, an earlier flaw is forgotten. Throws Error once `stop`
  // is requested.
  void check_tables(const std::stop_token& stop);
  // For damage that was found beside RocksDB, and has shaped no answer. The note outlasts a restart.
  void note_flaw(std::string_view flaw);
  bool is_flawed() const;
  // Sizes and backlogs by name, for metrics.
  std::map<std::string, uint64_t> counters();
  // Waits for the surveys of gaps and the reclaiming of space that have been asked for so far.
  void wait_for_chores();
  DiskSpace space() const;
  // For a disk that is tight. Those that have begun go on, and kills are still compacted away at once.
  void compact_one_at_a_time(bool singly);
  // While the disk is short of space, every kill is remembered until free_space(), which flushes the store
  // and has what was killed compacted away.
  void set_short_of_space(bool is_short) { short_of_space_ = is_short; }
  void free_space();
  // For a disk that is tight. Takes replaced tables from whole scans that are still unread at a second call.
  void revoke_idle_scans();
  // For a disk that is desperate. The checkpoints are their maker's to delete.
  void revoke_views_that_eat_the_reserve();
  bool checkpoints_eat_the_reserve();
  void delete_when_closed();
  const Path& folder() const;

 private:
  const StoreOptions options_;
  const std::shared_ptr<Engine> engine_;
  const std::unique_ptr<Clearing> clearing_;
  const std::unique_ptr<Compactor> compactor_;
  std::atomic<uint64_t> point_deletes_ = 0;
  std::atomic<Duration> longest_write_{};
  std::atomic<uint64_t> stalls_ = 0;
  std::atomic<bool> short_of_space_ = false;
  uint64_t deletes_since_survey_ = 0;  // The writer's alone.
};

}  // namespace larch::storage

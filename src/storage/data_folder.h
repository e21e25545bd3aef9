#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>

#include "base/threads/mutex.h"
#include "consensus/log/disk.h"
#include "storage/log/log.h"
#include "storage/rocks/rocks_store.h"

namespace larch::storage {

struct Identity {
  std::string cluster;  // Unique to one forming of a cluster. Letters, digits, '-' and '_'.
  ServerId server;
};

struct FolderOptions {
  Path witness_folder;  // It must exist, outside the data folder. Any servers may share it.
  StoreOptions store;
  LogOptions log;
  bool witness_is_on_disk = false;
  std::optional<Path> folder_in_memory;  // For WitnessFile::check_against.
};

// All that one server keeps on disk. Calls throw std::runtime_error with a message for the operator.
class DataFolder {
 public:
  static bool is_one(const Path& folder);
  static Identity identity_in(const Path& folder);  // Refuses a later release's.

  // Makes `folder` that of a founder of a new cluster. Refuses one that holds a server's data.
  static void form(const Path& folder, const Identity& identity, const consensus::Membership& founders);
  // The same, but the founder starts from a store that `fill` puts in an empty folder, synced and closed.
  // Its bookmark must name the founders.
  static void form_from(const Path& folder, const Identity& identity,
                        const std::function<void(const Path&)>& fill);

  // Opens and locks the folder. One that is missing, empty or damaged opens as empty and known to be bad,
  // never as a new cluster. If only the store is, the log and the vote are kept. Refuses another server's
  // folder, and one in another format.
  DataFolder(Path folder, const Identity& identity, FolderOptions options);

  // What Raft starts from, the witness included. Call once.
  consensus::Recovered take_recovered() { return std::move(recovered_); }
  // No earlier start of this server ran after this.
  Instant locked_at() const { return locked_at_; }
  ServerId server() const { return identity_.server; }
  Log& log() { return *log_; }
  // Log::write. It also notes when the server has caught up, after which the next damage may delete the files
  // that were set aside at the last.
  void write_log(std::span<const consensus::WriteBatch> batches);
  WitnessFile& witness() { return *witness_; }

  // A promotion or a forced election has lost the end of this log. That is noted first, and dealt with at the
  // next start.
  void note_parting(const consensus::Parting& parting) const;
  std::optional<consensus::Parting> parting() const;
  void note_listed(const consensus::Listed& listed) const;
  std::optional<consensus::Listed> listed() const;
  bool has_listed_for(const consensus::Parting& parting) const {
    return listed().value_or(consensus::Listed{}).epoch == parting.epoch;
  }
  // How often this server has begun to give up its store for that parting. Its list is made before the first.
  unsigned tries_of(const consensus::Parting& parting) const;
  const consensus::Recovered& recovered() const { return recovered_; }
  // Before take_recovered. Cuts the log. If the store has gone past the parting, both are set aside instead.
  void give_up(const consensus::Parting& parting);
  // In place of that. The next leader brings it again.
  void put_off(const consensus::Parting& parting);
  // The parting for which a copy was set aside, until the server has caught up without them.
  std::optional<consensus::Parting> parting_of_old_copy() const;
  // The next start goes on from those again.
  void take_back_old_copy() const;
  Path lost_writes_file(Term forced) const;
  std::vector<Path> lost_writes_files() const;

  // The applying thread's calls. The roster must be kept before the log hears that an entry has applied.
  void keep_roster(const consensus::SnapshotPosition& position, uint64_t origin);
  uint64_t origin() const { return roster_ ? roster_->origin : 0; }

  // Any thread's calls.
  // If so, store() is an empty stand-in, which the log can't be applied to.
  bool has_lost_store() const { return has_lost_store_; }
  bool is_arbiters();
  void make_way_for(uint32_t format);  // No earlier release opens the folder after that.
  uint32_t format() const { return format_; }
  std::shared_ptr<RocksStore> store();
  // For the checkpoints that others copy. Emptied at each start.
  Path checkpoints_folder() const { return folder_ / "checkpoints"; }
  // For the feed. A server does without whatever is missing there.
  Path changes_folder() const;
  // For the operators' actions that are not yet in the log.
  Path revocations_file() const;
  Path rights_file() const;
  Path acts_file() const { return folder_ / "acts"; }
  bool is_scrub_paused() const { return exists(folder_ / "pause-scrub"); }  // By an operator.
  // Where a checkpoint from another server is gathered. It survives a restart, so that the copy can resume.
  Path incoming_folder() const { return folder_ / kIncoming; }
  // Names the server that it comes from.
  Path source_file() const { return folder_ / "source"; }
  // Makes the complete, synced checkpoint in incoming_folder() the store, in one step that survives a crash.
  // The old store stays usable until its last holder lets go, which deletes it and may take a while.
  consensus::SnapshotPosition install_incoming();

 private:
  static constexpr const char* kIncoming = "incoming";

  void write_roster(const consensus::SnapshotPosition& position, uint64_t origin);
  void forget_parting() const;
  void fence(Term promotion);
  void open_parts();
  void finish_taking_back() const;
  void open_store();
  void give_up_store(const Damaged& damage);
  void note_state(const consensus::HardState& durable);
  void note_if_whole();
  void start_empty(Term promotion = {});

  const Path folder_;
  const Identity identity_;
  const FolderOptions options_;
  File lock_;
  const Instant locked_at_ = BootClock::now();
  std::unique_ptr<WitnessFile> witness_;
  std::unique_ptr<Log> log_;
  consensus::Recovered recovered_;
  std::mutex format_mutex_;
  std::atomic<uint32_t> format_ = kBaseFormat;  // The latest that the file `identity` allows.
  std::mutex roster_mutex_;                     // An arbiter's comes with the log's writes.
  std::optional<consensus::Roster> roster_;
  std::atomic<bool> has_lost_store_ = false;
  std::atomic<bool> log_has_been_whole_ = false;
  Mutex mutex_;
  std::shared_ptr<RocksStore> store_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace larch::storage

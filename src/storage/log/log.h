#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/threads/mutex.h"
#include "consensus/log/disk.h"
#include "storage/log/kept_log.h"
#include "storage/log/witness_file.h"

namespace larch::storage {

struct LogOptions {
  uint64_t segment_bytes = 32 << 20;
  uint64_t frame_bytes = 4 << 20;  // A larger group takes several syncs. One entry is never split.
};

// Raft's entries and hard state, in segment files. Calls block. Once it is open, an I/O error or a failed
// checksum stops the process (see stop.h).
class Log {
 public:
  // Makes a log that holds `first`, in a new folder.
  static void create(const Path& folder, const consensus::WriteBatch& first, const LogOptions& options = {});
  // Fills the log's part of `recovered`. Throws Damaged. `witness` may be null, and must outlive the log.
  Log(Path folder, const LogOptions& options, WitnessFile* witness, consensus::Recovered& recovered);

  // One thread's call. Does every step of the batches, the witness too, with one sync for them all.
  void write(std::span<const consensus::WriteBatch> batches);

  // Any thread's calls.
  // The entries from `first` to `last`, or a prefix of them if some are gone or they exceed about
  // `most_bytes`.
  std::vector<consensus::Entry> read(Index first, Index last, uint64_t most_bytes = 16 << 20);
  // The same, but also from before the log's start, as far as that is kept.
  std::vector<consensus::Entry> read_with_kept(Index first, Index last, uint64_t most_bytes);
  uint64_t bytes_on_disk();  // Without the kept segments.
  KeptLog& kept() { return kept_; }
  void trim_kept(uint64_t most_bytes);

 private:
  void replay(consensus::Recovered& recovered);
  void gather(const consensus::WriteBatch& batch);
  void write_frame();
  void roll_if_full();
  std::optional<DepositChange> take_deposit_change();
  void retire_unneeded_segments();
  size_t most_reused() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool read_some(Index first, Index last, uint64_t& bytes_left, std::vector<consensus::Entry>& entries);

  const Path folder_;
  const LogOptions options_;
  WitnessFile* const witness_;
  Spare spare_;
  KeptLog kept_{folder_, spare_};
  SyncWriter polling_{Spinner::kLong};
  SyncWriter sleeping_;
  bool is_busy_ = false;  // Batches have queued up, so cores are worth more than a wake-up.

  // The writer's alone.
  std::shared_ptr<Segment> current_;
  Frame frame_;  // The next one.
  uint64_t frame_bytes_ = 0;
  bool frame_changed_ = false;
  consensus::Deposits deposits_;
  bool deposits_changed_ = false;
  consensus::DepositMark deposited_;  // The last that this start has written to the current segment.

  Mutex mutex_;  // Never held across I/O. Guards the rest, which only the writer changes.
  LogIndex index_ ABSL_GUARDED_BY(mutex_);
  std::map<uint64_t, std::shared_ptr<Segment>> segments_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace larch::storage

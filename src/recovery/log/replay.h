#pragma once

#include <optional>

#include "recovery/log/log_archive.h"
#include "recovery/log/moment.h"
#include "server/applier.h"
#include "storage/rocks/rocks_store.h"

namespace larch::recovery {

// Runs the servers' own state machine on a backup's store, so that each entry means what it meant to them.
class Replay {
 public:
  // An archive's entries have masked secrets, and the store's sessions must match them.
  enum class Log { archived, servers };

  explicit Replay(state::Store& store, Log log = Log::archived);

  // The entries to add first, if the store is this backup's. Throws if they are of another history.
  LogReader log_after(const Archive& archive, const Backup& backup) const;
  // The entry after the last. It applies no later than the next finish().
  void add(consensus::Entry entry);
  // What the entries did that had not yet applied.
  state::Outcome finish();
  // Adds the archived entries up to the point, and finishes.
  void run_to(const Archive& archive, const Point& point);

  state::Machine& machine() { return machine_; }
  const consensus::SnapshotPosition& position() const { return applier_.position(); }
  uint64_t epoch() const { return applier_.position().membership.epochs.current().number; }

 private:
  state::Machine machine_;
  server::Applier applier_;
  std::vector<consensus::Entry> batch_;
  size_t batch_bytes_ = 0;
};

// Those of a ScratchStore whose process was killed.
void remove_abandoned_scratch(const storage::Path& parent);

// A backup as a store that can be written, without copying it: a scratch folder of links to its tables, which
// are never changed. Only the blocks that are read are checked. The folder goes with this object, or, after a
// crash, with the next one that is made in `parent`.
class ScratchStore {
 public:
  ScratchStore(const Archive& archive, const Backup& backup, const storage::Path& parent);
  ScratchStore(const ScratchStore&) = delete;
  ScratchStore& operator=(const ScratchStore&) = delete;
  ~ScratchStore();

  state::Store& store() { return *store_; }

 private:
  const storage::Path folder_;
  storage::File lock_;
  std::optional<storage::RocksStore> store_;
};

}  // namespace larch::recovery

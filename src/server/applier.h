#pragma once

#include <vector>

#include "consensus/log/disk.h"
#include "server/options.h"
#include "state/machine.h"

namespace larch::server {

// What a store holds when a server starts on it, or has just received it.
struct Resumed {
  consensus::SnapshotPosition position;
  std::vector<state::OpenSession> sessions;
  uint32_t format = 0;
  std::shared_ptr<const state::Standing> standing;
  LogPoint place;  // As in Applied.
};

struct Applied {
  Index index;
  Index durable;
  size_t bytes = 0;  // weight_of() the entries.
  // Entry::caches_clear, of the last one known from a term before that of `index`.
  bool inherited_clear_caches = false;
  state::Outcome outcome;
  // Of the last input, as its leader numbered it. None, if the store has not counted them since the term
  // began.
  LogPoint place;
  uint64_t history = 0;
  Duration took{};  // As the host timed it.
};

// Stands for the cluster and its epoch. Two logs with the same have the same entry at any place.
uint64_t history_of(const consensus::SnapshotPosition& position, const state::Standing& standing);

inline size_t weight_of(const consensus::Entry& entry) { return entry.payload.size() + sizeof entry; }

// What the state machine is given for an entry, but for what the terms say.
state::Entry contents_of(const consensus::Entry& entry);

// Feeds committed entries to the state machine, on the applying thread.
class Applier {
 public:
  Applier(state::Store& store, state::Machine& machine, const Options& options);

  Resumed resumed() const {
    return {position_, machine_.open_sessions(), machine_.format(), machine_.standing(), place_};
  }
  const consensus::SnapshotPosition& position() const { return position_; }
  Applied apply(const std::vector<consensus::Entry>& entries);
  // Starts to make position() durable, and says whether it is. Raft restarts its log after a catch-up, so the
  // store must by then survive a crash without it.
  bool flush();

 private:
  std::optional<std::chrono::sys_seconds> forcing_begun_by(const consensus::Entry& entry) const;
  void pace_flushes(size_t entries, size_t bytes);

  state::Store& store_;
  state::Machine& machine_;
  const Options options_;
  consensus::SnapshotPosition position_;
  LogPoint place_;
  bool caches_clear_ = false;
  bool inherited_clear_caches_ = false;
  uint32_t format_ = 0;  // As of the last batch.
  size_t barred_ = 0;    // Certificates and servers, likewise.
  Index durable_;
  uint64_t batches_ = 0;
  uint64_t unflushed_entries_ = 0;
  size_t unflushed_bytes_ = 0;
};

}  // namespace larch::server

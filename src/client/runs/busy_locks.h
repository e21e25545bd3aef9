#pragma once

#include "client/runs/assumed_locks.h"
#include "client/runs/doubts.h"

namespace larch::client {

// Learns which locks a run may simply assume, which it had better claim first, and which it must await.
class BusyLocks {
 public:
  void begin_run();
  bool must_await(const Lock& lock, bool is_hopeful);
  bool should_claim_first(const Key& name);
  bool is_busy(const Key& name) const { return busy_.has(name.bytes) || suspected_.has(name.bytes); }
  bool is_awaited(const Key& name) const;  // By the next try.

  void on_freed_meanwhile(const ClaimedLock& lock, const AssumedLocks& calls, bool is_new);
  // `is_new`: its name has a new record's number, so the next try will ask for another.
  void on_refused(const ClaimedLock& lock, const AssumedLocks& calls, bool is_new);
  void on_taken(const Key& name, bool is_awaited_once);  // As a claim has found.
  void on_seen_busy(const Key& name);
  void on_seen_free(const Key& name) { std::erase(taken_, name); }

 private:
  void suspect(const Key& name);

  Doubts suspected_;  // Those that have cost one try, which may have been chance.
  Doubts busy_;
  Doubts awaited_;
  Doubts polled_;             // The parents of names that were taken when a call with no timeout came.
  std::vector<Key> refused_;  // In this run.
  std::vector<Key> taken_;
};

}  // namespace larch::client

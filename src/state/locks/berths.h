#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "state/locks/lock_tree.h"
#include "state/locks/waits.h"

namespace larch::state {

// A run that holds a lock only for the instant of its commit waits for a *berth*, in the lock's own queue.
// Berths don't conflict with each other, so a crowd of them is granted together, and can then overlap its
// turns. Until its run commits, a berth keeps out the later calls that would hold an overlapping name. It
// excludes no commit's test, so it carries no safety.
// A session has a berth or a wait, and never both. So no berth is on a ring.
class Berths {
 public:
  Berths(Ledger& ledger, Shares& shares, LockTree& tree, Waits& waits, const LockRows& rows);

  void add(SessionId session, BerthRow row);
  void end(SessionId session);  // If it has one.

  const Berth* of(SessionId session) const;
  const LockLoad& load() const { return load_.sum(); }

 private:
  void insert(SessionId session, BerthRow row);

  Ledger& ledger_;
  LockTree& tree_;
  Waits& waits_;
  absl::node_hash_map<SessionId, Berth> all_;
  ChargedLoad load_;
};

}  // namespace larch::state

#pragma once

#include <map>
#include <vector>

#include "base/time.h"
#include "gtm/gnp/protocol.h"

namespace larch::gnp {

// In GT.M a cycle of timed LOCKs ends with a timeout, which programs expect, and not with an error, which
// they don't. So a wait in a cycle is tried again, and fails only once it has outlasted the usual timeouts.
inline constexpr auto kDeadlockPatience = 10s;
inline constexpr Duration kDeadlockRetry = 50ms;

// The counts and ZALLOCATE marks of one process, which GT.M leaves to its server. The cluster holds each name
// once, for as long as it has either, so only the first claim and the last release have to reach it.
class Holds {
 public:
  struct Hold {
    uint64_t count = 0;
    bool marked = false;
  };
  // Some names as they were before a grant.
  using Before = std::map<Key, Hold>;

  bool empty() const { return held_.empty(); }
  const std::map<Key, Hold>& all() const { return held_; }
  // Those of the names that the cluster has yet to grant, each once.
  std::vector<Key> lacking(const std::vector<LockName>& names) const;
  Before grant(Claim claim, const std::vector<LockName>& names);

  // Each returns the names that are no longer held at all.
  std::vector<Key> undo(const Before& before);
  std::vector<Key> release(Claim claim, const std::vector<LockName>& names);
  std::vector<Key> release_all(Claim claim);
  std::vector<Key> restore(const Holds& earlier);  // Which must all be held still.

  // Whether that release would take away any of the earlier holds.
  bool would_undercut(const Holds& earlier, Claim claim, const std::vector<LockName>& names) const;

 private:
  using Table = std::map<Key, Hold>;
  void drop_if_free(Table::iterator entry, std::vector<Key>& dropped);

  Table held_;
};

}  // namespace larch::gnp

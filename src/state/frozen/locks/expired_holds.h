#pragma once

#include <absl/container/btree_map.h>

#include <set>
#include <string>
#include <tuple>

#include "state/frozen/locks/hold_sieve.h"
#include "state/frozen/locks/lock_index.h"
#include "state/ledger.h"

namespace larch::state::old {

// The holds of expired sessions that are still in the index. Each *owes* a warning until AbandonedLocks has a
// mark that speaks for it: its own, once it is removed, or one that a grant over it has led to.
class ExpiredHolds {
 public:
  ExpiredHolds(Ledger& ledger, const Rows& rows, const LockIndex& index);

  void add(SessionId session);
  // Call it before the index loses a hold of an expired session. Says whether that hold needs a mark.
  bool remove(const Hold& hold);
  // A mark on the name now speaks for all those that lie in its subtree.
  void speak_for(LockMode held, const std::string& name);
  void forget_needless(size_t most);

  bool empty() const { return expiries_.empty(); }
  // Whether one in that mode owes a warning.
  bool owes_at(LockMode held, std::string_view name) const;
  bool owes_overlapping(LockMode held, std::string_view name) const;

 private:
  using Expiry = Id<struct ExpiryTag>;  // They are numbered in order.
  struct Name {
    LockMode mode = LockMode::exclusive;
    std::string bytes;
    LARCH_FIELDS(mode, bytes)
  };

  std::optional<std::string_view> sift(const Hold& hold) const;

  Ledger& ledger_;
  const LockIndex& index_;
  Expiry last_expiry_;
  absl::btree_map<SessionId, Expiry> expiries_;
  std::set<Expiry> in_order_;
  ByModeAndName<Expiry> spoken_for_;  // Those of every expiry up to that one.
  std::set<std::tuple<Expiry, LockMode, std::string>> spoken_in_order_;
  mutable HoldSieve sieve_;
};

}  // namespace larch::state::old

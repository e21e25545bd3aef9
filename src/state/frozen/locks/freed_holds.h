#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>

#include "state/frozen/locks/lock_index.h"
#include "state/ledger.h"
#include "state/locks/lock_rows.h"

namespace larch::state::old {

// Holds that have ended, but were too many to remove from the index at once. They stay there, and are removed
// in bounded steps. From format 5 the index overlooks them meanwhile. Before, they can delay a lock call, but
// never make one fail.
//
// The order of removal decides answers, so it depends on replicated state alone.
class FreedHolds {
 public:
  // Must take the hold out of the index.
  using Remove = std::function<void(Hold&, Freeing)>;
  // What may still be done. See Options::freeing_per_entry.
  using Work = size_t;

  FreedHolds(Ledger& ledger, const Rows& rows, const LockIndex& index, Remove remove);

  // Ends all the session's holds, and removes them now if that takes no more than `work`.
  void add(SessionId session, Freeing why, Work& work);
  // Before format 5, it begins with those that keep somebody waiting.
  void remove_some(Work work);
  void remove_of(SessionId session, Work& work);
  // Stops at the first hold that has not ended.
  void remove_in_way_of(const Wait& wait, Work& work);

  bool empty() const { return why_.empty(); }
  bool contains(SessionId session) const { return why_.contains(session); }
  size_t hold_count() const { return hold_count_; }
  const absl::btree_map<SessionId, Freeing>& sessions() const { return why_; }
  // The first hold in its way, if that has ended. From format 5, there is none.
  Hold* first_in_way_of(const Wait& wait) const;

 private:
  Work help_waits(Work for_waits);  // Returns what is left.
  Hold* any_hold_of(SessionId session) const;
  void remember(SessionId session, Freeing why);
  void remove(Hold& hold, Work& work);

  Ledger& ledger_;
  const LockIndex& index_;
  const Remove remove_;
  absl::btree_map<SessionId, Freeing> why_;
  absl::btree_set<std::pair<Freeing, SessionId>> in_order_;
  size_t hold_count_ = 0;
  Ticket last_helped_;  // The waits are helped in turn.
};

}  // namespace larch::state::old

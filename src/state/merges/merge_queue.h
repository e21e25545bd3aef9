#pragma once

#include <optional>
#include <span>
#include <vector>

#include "state/ledger.h"
#include "wire/commands.h"

namespace larch::state {

// The requests that running merges have refused, oldest first. Their clients come back only after a pause,
// in which new large merges would otherwise get in their way again and again. It is empty before format 5.
class MergeQueue {
 public:
  static constexpr ClusterTime kLife = 3s;  // From the last try, since the client may have died.
  // A merge that others wait for leaves the steps idle until its client comes back. So only the oldest is
  // waited for, and only once it has been the oldest for this long.
  static constexpr ClusterTime kPatience = 500ms;

  MergeQueue(Ledger& ledger, const Rows& rows);

  // A session that is there already keeps its place.
  void add(SessionId session, std::span<const Update> updates, ClusterTime now);
  void add(SessionId session, const Merge& merge, ClusterTime now);
  void remove(SessionId session);
  void begin_entry(ClusterTime now);

  bool empty() const { return waiters_.empty(); }
  // Of those ahead of the session, which are all if it isn't there.
  bool has_writer_ahead(SessionId session, const Merge& in_either_side) const;
  const Merge* overdue_merge_ahead(SessionId session, ClusterTime now) const;

 private:
  struct Waiter {
    SessionId session;
    uint64_t ticket = 0;
    ClusterTime deadline{};
    std::vector<Span> written;  // Unless it is a merge.
    std::optional<Merge> merge;
    std::optional<ClusterTime> overdue_at;  // Of the oldest merge.
    LARCH_FIELDS(session, ticket, deadline, written, merge, overdue_at)
  };

  template <class Describe>
  void add_or_renew(SessionId session, ClusterTime now, Describe describe);
  std::span<const Waiter> ahead_of(SessionId session) const;
  void save(const Waiter& waiter);

  Ledger& ledger_;
  std::vector<Waiter> waiters_;
};

}  // namespace larch::state

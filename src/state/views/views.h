#pragma once

#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "base/threads/mutex.h"
#include "feed/position.h"
#include "state/ledger.h"
#include "state/sessions/shares.h"
#include "state/views/view_contents.h"

namespace larch::state {

// The views that sessions have open. Which ones exist is replicated. What they show is held only in memory,
// so a replica that restarts loses it.
class Views {
 public:
  Views(const Options& options, Ledger& ledger, Shares& shares, const Rows& rows,
        const feed::Position& position);

  // The view shows the store with `pending` and then `merges` laid over it. It keeps a copy of `pending`,
  // and while such copies pass the store's room for them, this replica loses the oldest of the largest.
  Result open(SessionId session, ClusterTime now, Store& store, const Overlay& pending,
              const Running& merges);
  void renew(SessionId session, ViewId view, ClusterTime now);
  void close(SessionId session, ViewId view);
  void close_all(SessionId session);
  void close_old(ClusterTime now);
  size_t size() const { return views_.size(); }

  // For any thread. Null if this replica has no such view of that session.
  std::shared_ptr<ViewContents> find(SessionId session, ViewId view) const;

 private:
  struct View {
    SessionId session;
    ClusterTime renewed{};  // Or opened.
    LARCH_FIELDS(session, renewed)
  };
  using Name = std::pair<SessionId, ViewId>;

  void drop_contents(const Name& name);

  const Options& options_;
  Ledger& ledger_;
  Shares& shares_;
  const feed::Position& position_;  // Of the input that is being applied.
  ViewId last_id_;
  std::map<ViewId, View> views_;
  std::set<std::pair<ClusterTime, ViewId>> by_age_;
  std::set<Name> by_session_;
  const ViewContents::Room room_ = std::make_shared<std::atomic<int>>(options_.pages_read_ahead);
  // The views that keep a copy of pending changes, by the power of two of its size, negated, and then by age.
  std::set<std::pair<int, ViewId>> copies_;
  size_t copied_bytes_ = 0;
  mutable Mutex mutex_;
  std::map<Name, std::shared_ptr<ViewContents>> readers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace larch::state

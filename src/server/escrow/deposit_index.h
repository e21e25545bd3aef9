#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "server/escrow/access.h"
#include "tree/span_index.h"
#include "wire/escrow.h"

namespace larch::server {

// What a keeper's deposits read, write and lock. A new leader replays them in the keeper's order, which need
// not be the old leader's, so a keeper takes none whose outcome could depend on that.
class DepositIndex {
 public:
  bool contains(SessionId session, RequestNumber number) const { return held_.contains({session, number}); }
  bool conflicts_with(SessionId session, const std::vector<Access>& accesses) const;
  // Any condition may unpack a long value, and a new leader tests them all in one entry.
  bool has_room_for(const Command& command) const;
  // Less those that it overwrites, which no later read can miss.
  std::vector<wire::CallMark> writes_of_others(SessionId session, const std::vector<Access>& accesses) const;
  void add(const wire::Request& request, std::vector<Access> accesses);
  void drop(absl::FunctionRef<bool(SessionId, RequestNumber)> is_settled);

 private:
  struct Held {
    SessionId session;
    std::vector<Access> accesses;
    // It changes one key, and all its session's earlier calls are safe. If a later deposit overwrites that
    // key, nobody can tell whether this one came just before it.
    bool may_be_overwritten = false;
    size_t conditions = 0;
    std::optional<wire::CallMark> write;  // If it is one.
  };
  using Place = std::pair<const Held*, Access::Kind>;

  std::multimap<std::pair<SessionId, RequestNumber>, Held> held_;
  SpanIndex<Place> spans_;
  size_t conditions_ = 0;
};

}  // namespace larch::server

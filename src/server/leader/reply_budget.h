#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/options.h"
#include "state/machine.h"

namespace larch::server {

// Every replica keeps a reply until its client confirms it. What has been logged must apply, so the bytes of
// large replies are bounded here, before the log, from a copy of what the last applied entry left.
// A client may hold only as much as is still free, so a hoarder leaves half of the room to the others.
class ReplyBudget {
 public:
  void update(const state::Outcome& outcome);
  // Whether the request may be logged, given that its session has not ended.
  bool has_room_for(const wire::Request& request, state::ClientHash client, const Options& options) const;
  bool counts(SessionId session) const { return kept_.contains(session); }

 private:
  size_t bytes_of(state::ClientHash client) const;

  absl::flat_hash_map<SessionId, state::LargeReplies> kept_;
  absl::flat_hash_map<state::ClientHash, size_t> bytes_of_client_;
  size_t bytes_ = 0;
};

}  // namespace larch::server

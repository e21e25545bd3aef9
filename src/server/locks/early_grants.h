#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <utility>
#include <vector>

#include "server/escrow/escrow_leader.h"
#include "server/locks/fences.h"
#include "state/machine.h"

namespace larch::server {

// Tells the next waiter that it has a lock as soon as the unlock arrives, so that the unlock can share a sync
// with that waiter's first write. docs/internals/escrow.md says why no later leader can decide otherwise.
class EarlyGrants {
 public:
  struct Grant {
    state::AttachmentId attachment;
    wire::Reply reply;
    std::optional<state::Waiter> behind;
  };

  EarlyGrants(const Proposer& proposer, const EscrowLeader& escrow, Fences& fences)
      : proposer_(proposer), escrow_(escrow), fences_(fences) {}

  // If this request of an open session hands a lock on for certain. The caller must hold the leader's lease,
  // and add it at once as a state::Fenced with the grant's fencing number.
  std::optional<Grant> grant_for(const wire::Request& request);

  void on_request(const wire::Request& request);
  // Each Reply of an Outcome, and then the rest of it. True if an early grant has said the same.
  bool on_reply(state::AttachmentId attachment, const wire::Reply& reply);
  void on_applied(const state::Outcome& outcome);
  // Waiters whose grant would be a wake-up away if the holder's latest call were its last.
  std::vector<state::Waiter> take_waiters_to_wake() { return std::exchange(to_wake_, {}); }

 private:
  struct Known {
    state::Succession succession;
    Duration as_of{};  // On the proposer's scale of cluster time.
  };
  struct Heirship {
    SessionId holder;
    int wakings = 0;
  };

  const state::Heir* heir_after(const wire::Request& request) const;
  void wake_heirs(const state::Succession& succession);

  const Proposer& proposer_;
  const EscrowLeader& escrow_;
  Fences& fences_;
  absl::flat_hash_map<SessionId, Known> by_holder_;
  absl::flat_hash_map<SessionId, Heirship> by_heir_;
  absl::flat_hash_map<SessionId, Grant> told_;
  std::vector<state::Waiter> to_wake_;
};

}  // namespace larch::server

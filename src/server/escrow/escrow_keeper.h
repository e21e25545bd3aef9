#pragma once

#include <deque>

#include "consensus/raft.h"
#include "server/admin/counters.h"
#include "server/applied_sessions.h"
#include "server/escrow/deposit_index.h"
#include "server/wall_clocks.h"
#include "wire/transport.h"

namespace larch::server {

// What a new leader does with the deposits that its votes brought.
consensus::Recovery recovery_of_deposits(Duration cache_grace);

// On a follower: keeps agents' deposits on disk until their requests have applied.
class EscrowKeeper {
 public:
  EscrowKeeper(consensus::Raft& raft, wire::Transport& transport, const AppliedSessions& sessions,
               Counters& counters, WallClocks& clocks)
      : raft_(raft),
        transport_(transport),
        sessions_(sessions),
        counters_(counters),
        clocks_(clocks),
        before_start_(raft.escrow_of_deposits()) {}

  void on_deposit(wire::ConnectionId agent, wire::Deposit&& deposit, uint64_t rights_changes);
  void on_written();
  // After `sessions` has had it.
  void on_applied(const state::Outcome& outcome);

 private:
  struct Unsynced {
    uint64_t batch = 0;
    wire::ConnectionId agent;
    wire::Receipt receipt;
  };

  bool is_settled(SessionId session, RequestNumber number) const;
  bool has_turn(const wire::Request& request) const;

  consensus::Raft& raft_;
  wire::Transport& transport_;
  const AppliedSessions& sessions_;
  Counters& counters_;
  WallClocks& clocks_;
  // The index lacks the deposits that the disk had. But our restart ends their escrow, so it takes no more.
  const EscrowId before_start_;
  DepositIndex index_;
  std::deque<Unsynced> unsynced_;
};

}  // namespace larch::server

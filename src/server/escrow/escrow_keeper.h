#pragma once

#include <deque>

#include "consensus/raft.h"
#include "server/admin/counters.h"
#include "server/applied_sessions.h"
#include "wire/transport.h"

namespace larch::server {

// On a follower: keeps agents' deposits on disk until their requests have applied.
class EscrowKeeper {
 public:
  EscrowKeeper(consensus::Raft& raft, wire::Transport& transport, const AppliedSessions& sessions,
               Counters& counters, Duration cache_grace);

  void on_deposit(wire::ConnectionId agent, wire::Deposit&& deposit);
  void on_written();
  void on_applied();

 private:
  struct Unsynced {
    uint64_t batch = 0;
    wire::ConnectionId agent;
    wire::Receipt receipt;
  };

  bool is_settled(SessionId session, RequestNumber number) const;

  consensus::Raft& raft_;
  wire::Transport& transport_;
  const AppliedSessions& sessions_;
  Counters& counters_;
  std::deque<Unsynced> unsynced_;
};

}  // namespace larch::server

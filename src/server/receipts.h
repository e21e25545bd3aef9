#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "server/links.h"
#include "server/proposer.h"
#include "server/session_roll.h"

namespace larch::server {

// The leader's half of escrow. Its Receipt says that a request is on its disk, and will succeed wherever in
// the log a later leader has to put it. docs/escrow.md says why each condition is needed.
class Receipts {
 public:
  // What an agent asked for with a request.
  struct Claim {
    EscrowId escrow;
    wire::Receipt receipt;
  };

  Receipts(const consensus::Raft& raft, const SessionRoll& sessions, const Proposer& proposer, Links& links,
           Counters& counters)
      : raft_(raft), sessions_(sessions), proposer_(proposer), links_(links), counters_(counters) {}

  void on_attached(Instant now, LinkId link) { announce_to(now, link); }
  // The request was the proposer's last input, and no unapplied write overlaps it.
  void on_added(LinkId link, const Claim& claim);
  // Each Reply of an Outcome, and then the rest of it. True if a Receipt went ahead of the Reply.
  bool on_reply(const wire::Reply& reply);
  void on_applied(const state::Outcome& outcome);
  void poll(Instant now);

  // Callers may know of every input up to this one, so a read must not miss any.
  uint64_t last_told() const { return last_told_; }

 private:
  struct Unsynced {
    uint64_t input = 0;
    LinkId link;
    Claim claim;
  };

  void announce_to(Instant now, LinkId link);

  const consensus::Raft& raft_;
  const SessionRoll& sessions_;
  const Proposer& proposer_;
  Links& links_;
  Counters& counters_;
  EscrowId announced_;
  bool has_large_merges_ = true;
  std::deque<Unsynced> unsynced_;
  absl::flat_hash_map<SessionId, RequestNumber> told_;  // The latest, until it has applied.
  uint64_t last_told_ = 0;
};

}  // namespace larch::server

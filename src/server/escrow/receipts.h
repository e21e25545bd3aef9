#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "server/leader/links.h"
#include "server/leader/proposer.h"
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
    bool frees_locks = false;
  };

  Receipts(const consensus::Raft& raft, const SessionRoll& sessions, const Proposer& proposer, Links& links,
           Counters& counters)
      : raft_(raft), sessions_(sessions), proposer_(proposer), links_(links), counters_(counters) {}

  void on_attached(Instant now, LinkId link) {
    if (announced_) announce_to(now, link);
  }
  // The request was the proposer's last input, and no unapplied write overlaps it.
  void on_added(LinkId link, const Claim& claim);
  // Each Reply of an Outcome, and then the rest of it. True if a Receipt went ahead of the Reply.
  bool on_reply(const wire::Reply& reply);
  void on_applied(const state::Outcome& outcome);
  void poll(Instant now);

  // Callers may know of every input up to this one, so a read must not miss any.
  uint64_t last_told() const { return last_told_; }
  // Whether the calls before this one that are yet to apply are all sets, which its client knows to be done.
  bool follows_told_sets(const wire::Request& request) const;

 private:
  struct Logged {
    uint64_t input = 0;
    LinkId link;
    Claim claim;
  };
  // A session's Receipts, until the latest has applied.
  struct Told {
    RequestNumber latest;
    bool frees_locks = false;
  };

  RequestNumber last_sure(SessionId session) const;
  void admit_those_no_longer_early();
  void announce_to(Instant now, LinkId link);

  const consensus::Raft& raft_;
  const SessionRoll& sessions_;
  const Proposer& proposer_;
  Links& links_;
  Counters& counters_;
  EscrowId announced_;
  bool has_large_merges_ = true;
  std::vector<Logged> early_;  // Behind an unapplied call with no Receipt, as a lock that was granted early.
  std::deque<Logged> unsynced_;
  absl::flat_hash_map<SessionId, Told> told_;
  uint64_t last_told_ = 0;
};

}  // namespace larch::server

#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "server/applied_sessions.h"
#include "server/escrow/claim.h"
#include "server/escrow/escrow_policy.h"
#include "server/leader/attachments.h"
#include "server/leader/proposer.h"

namespace larch::server {

// The leader's half of escrow. Its Receipt says that a request is on its disk, and will succeed wherever in
// the log a later leader has to put it. docs/escrow.md says why each condition is needed.
class EscrowLeader {
 public:
  EscrowLeader(consensus::Raft& raft, const AppliedSessions& sessions, const Proposer& proposer,
               Attachments& attachments, const Options& options, Counters& counters, Instant now)
      : raft_(raft),
        sessions_(sessions),
        proposer_(proposer),
        attachments_(attachments),
        counters_(counters),
        policy_(options, now) {}

  void on_attached(Instant now, LinkId link) {
    if (announced_) announce_to(now, link);
  }
  // For every request, whether or not it came with a Claim. True if it may have a Receipt.
  bool on_request(const wire::Request& request);
  // The request was the proposer's last input, and no unapplied write overlaps it.
  void on_added(LinkId link, const Claim& claim);
  // Each Reply of an Outcome, and then the rest of it. True if a Receipt went ahead of the Reply.
  bool on_reply(const wire::Reply& reply);
  void on_applied(const state::Outcome& outcome);
  void poll(Instant now);
  // Has Raft open or close the escrow.
  void choose_escrow(Instant now);

  // Callers may know of every input up to this one, so a read must not miss any.
  InputNumber last_told() const { return last_told_; }
  // Whether the calls before this one that are yet to apply are all sets, which its client knows to be done.
  bool follows_told_sets(const wire::Request& request) const;

 private:
  struct Logged {
    InputNumber input;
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

  consensus::Raft& raft_;
  const AppliedSessions& sessions_;
  const Proposer& proposer_;
  Attachments& attachments_;
  Counters& counters_;
  EscrowPolicy policy_;
  EscrowId announced_;
  bool has_large_merges_ = true;
  std::vector<Logged> early_;  // Behind an unapplied call with no Receipt, as a lock that was granted early.
  std::deque<Logged> unsynced_;
  absl::flat_hash_map<SessionId, Told> told_;
  InputNumber last_told_;
};

}  // namespace larch::server

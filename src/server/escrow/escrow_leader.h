#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "server/applied_sessions.h"
#include "server/coherence/write_history.h"
#include "server/escrow/escrow_policy.h"
#include "server/escrow/logged_calls.h"
#include "server/escrow/unapplied_accesses.h"
#include "server/host.h"
#include "server/leader/attachments.h"
#include "server/leader/submission.h"

namespace larch::server {

// The leader's half of escrow. Its Receipt says that a request is on its disk, and what the reply will be,
// wherever in the log a later leader has to put it. docs/internals/escrow.md says why each condition is
// needed.
class EscrowLeader {
 public:
  struct Parts {
    consensus::Raft& raft;
    Host& host;
    const AppliedSessions& sessions;
    const Options& options;
    Counters& counters;
    const Proposer& proposer;
    Attachments& attachments;
    const WriteHistory& history;
    LatestWrites& writes;
  };
  EscrowLeader(const Parts& parts, Instant now) : parts_(parts), policy_(parts.options, now) {}

  void on_attached(Instant now, AttachmentId attachment) {
    if (announced_) announce_to(now, attachment);
  }
  // For every request, whether or not it came with a ReceiptWish. True if it may have a Receipt.
  bool on_request(const wire::Request& request, bool has_wish);
  // For every input of a session.
  void on_logged(InputNumber input, const Submission& submission);
  // It voids the deposits of keepers that have yet to apply it. So no later request is vouched for, until an
  // escrow opens whose keepers have.
  void on_change_of_rights(InputNumber input) { change_of_rights_ = input; }
  void on_preview(Preview&& preview);
  // Each Reply of an Outcome, and then the rest of it. True if its caller has most likely been answered
  // already.
  bool on_reply(const wire::Reply& reply);
  void on_applied(const state::Outcome& outcome);
  void poll(Instant now);
  // Has Raft open or close the escrow.
  void choose_escrow(Instant now, bool is_short_of_packets, bool deposits_are_heavy);

  // Whether its client knows the calls before this one to be done, and those that are yet to apply can't
  // change who gets what it unlocks.
  bool follows_told_writes(const wire::Request& request) const;

 private:
  // A logged request that may yet get its Receipt.
  struct Pending {
    enum class Stage { needs_preview, in_preview, ready };

    UnappliedAccesses::Conflicts conflicts;
    AttachmentId attachment;
    ReceiptWish wish;
    wire::Request request;
    Fence fence;
    Stage stage = Stage::ready;
    std::optional<Result> result;
  };
  // A session's Receipts, until the latest has applied.
  struct Told {
    RequestNumber latest;
    InputNumber latest_input;
    InputNumber last_lock;
    InputNumber last_unlock;    // Of any kind.
    bool is_contested = false;  // A keeper may have refused the latest.
  };

  // False once it has had its Receipt, or never can.
  bool advance(InputNumber input, Pending& pending, InputNumber synced);
  bool has_turn(const wire::Request& request) const;
  bool follows_sure_call(InputNumber input, const wire::Request& request) const;
  void start_preview(InputNumber input, Pending& pending);
  bool may_be_refused(const Command& command) const;
  void give_receipt(InputNumber input, Pending& pending);
  void announce_to(Instant now, AttachmentId attachment);

  const Parts parts_;
  EscrowPolicy policy_;
  EscrowId announced_;
  UnappliedAccesses unapplied_{parts_.writes, parts_.raft.term()};
  LoggedCalls logged_;
  std::vector<Span> merging_;
  std::map<InputNumber, Pending> pending_;
  absl::flat_hash_map<SessionId, Told> told_;
  InputNumber change_of_rights_;
};

}  // namespace larch::server

#pragma once

#include "server/coherence/early_recalls.h"
#include "server/coherence/write_gate.h"
#include "server/locks/early_grants.h"
#include "server/locks/lock_prefetch.h"
#include "server/news/publisher.h"
#include "server/transactions/resolver.h"
#include "server/transactions/uncommitted_values.h"

namespace larch::server {

// The way from a session into the log. It refuses what there is no room for, sends the rest through the gate,
// and tells every part that must know of an input as it is logged.
class RequestIntake {
 public:
  struct Parts {
    const consensus::Raft& raft;
    const AppliedSessions& sessions;
    const Options& options;
    Counters& counters;
    Attachments& attachments;
    Proposer& proposer;
    WriteGate& gate;
    WriteHistory& history;
    EarlyRecalls& early_recalls;
    EscrowLeader& escrow;
    LockPrefetch& lock_prefetch;
    EarlyGrants& early_grants;
    Fences& fences;
    Resolver& resolver;
    Claims& claims;
    UncommittedValues& uncommitted;
    Publisher& publisher;
  };
  explicit RequestIntake(const Parts& parts) : parts_(parts) {}

  void on_request(Instant now, AttachmentId attachment, wire::Request&& request,
                  std::optional<ReceiptWish> wish);
  void on_open(Instant now, AttachmentId attachment, wire::Open&& open);
  void on_ping(Instant now, AttachmentId attachment, wire::Ping&& ping);
  void on_cancel(Instant now, AttachmentId attachment, const wire::Cancel& cancel);
  // For what the gate lets pass.
  void log(Instant now, Submission&& submission);

 private:
  Submission submission_of(AttachmentId attachment, wire::Request&& request, Haste haste,
                           const std::optional<ReceiptWish>& wish) const;
  bool has_room_for(Instant now, const wire::Request& request);
  bool grant_early(Instant now, AttachmentId attachment, wire::Request& unlock,
                   const std::optional<ReceiptWish>& wish);
  // Says whether the next turns may want what it writes.
  bool end_turn(InputNumber input, const Submission& submission, bool ends_try);
  void fence_if_lock(Submission& submission);
  void refuse(AttachmentId attachment, const wire::Message& refusal);

  const Parts parts_;
};

}  // namespace larch::server

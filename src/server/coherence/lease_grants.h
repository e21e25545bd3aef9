#pragma once

#include <deque>

#include "server/coherence/holder_lists.h"
#include "server/coherence/range_leases.h"
#include "server/leader/proposer.h"

namespace larch::server {

// Answers agents' heartbeats, and renews with each the one lease that covers all of that agent's ranges.
class LeaseGrants {
 public:
  // `format` follows the state's.
  LeaseGrants(const consensus::Raft& raft, const uint32_t& format, Proposer& proposer,
              Attachments& attachments, RangeLeases& leases, HolderList& holders, const Options& options,
              Counters& counters)
      : raft_(raft),
        format_(format),
        proposer_(proposer),
        attachments_(attachments),
        leases_(leases),
        holders_(holders),
        options_(options),
        counters_(counters) {}

  void enlist(Instant now, AttachmentId attachment);  // It may soon want a lease.
  void on_heartbeat(Instant now, AttachmentId attachment, const wire::Heartbeat& heartbeat);
  void allow(bool allowed) { stopped_ = !allowed; }
  Instant poll(Instant now);

 private:
  struct Held {
    AttachmentId attachment;
    wire::Heartbeat heartbeat;
    Instant until;
  };

  bool can_grant(Instant now, AttachmentId attachment) const;
  void answer(Instant now, AttachmentId attachment, const wire::Heartbeat& heartbeat);

  const consensus::Raft& raft_;
  const uint32_t& format_;
  Proposer& proposer_;
  Attachments& attachments_;
  RangeLeases& leases_;
  HolderList& holders_;
  const Options& options_;
  Counters& counters_;
  bool stopped_ = false;
  std::deque<Held> held_;
};

}  // namespace larch::server

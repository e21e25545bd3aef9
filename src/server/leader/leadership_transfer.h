#pragma once

#include "server/coherence/write_gate.h"

namespace larch::server {

// Takes back every cache lease and says so in the log, so that the next leader need not wait them out. Then
// it has Raft pass the lead on, again and again until the term ends. No lease may be granted once it exists.
class LeadershipTransfer {
 public:
  LeadershipTransfer(Instant now, ServerId target, consensus::Raft& raft, Proposer& proposer,
                     RangeLeases& leases, const WriteGate& gate, const Options& options);

  void poll(Instant now);

 private:
  consensus::Raft& raft_;
  Proposer& proposer_;
  const RangeLeases& leases_;
  const WriteGate& gate_;
  const ServerId target_;
  const Instant any_will_do_from_;
  bool caches_clear_ = false;
};

}  // namespace larch::server

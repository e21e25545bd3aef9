#pragma once

#include "server/coherence/write_gate.h"

namespace larch::server {

// Takes back every cache lease and says so in the log, so that the next leader need not wait them out. Then
// it has Raft pass the lead on, again and again until the term ends or it gives up. No lease may be granted
// while it exists.
class LeadershipTransfer {
 public:
  LeadershipTransfer(Instant now, ServerId target, consensus::Raft& raft, Proposer& proposer,
                     RangeLeases& leases, const WriteGate& gate, const Options& options);

  void poll(Instant now);
  void never_give_up() { gives_up_at_ = kNever; }
  bool has_given_up() const { return bool{retraction_}; }
  // Every later leader will then know that there may be leases again.
  bool is_over() const { return has_given_up() && proposer_.applied_index() >= retraction_; }

 private:
  consensus::Raft& raft_;
  Proposer& proposer_;
  const RangeLeases& leases_;
  const WriteGate& gate_;
  const ServerId target_;
  const Instant any_will_do_from_;
  Instant gives_up_at_;
  bool caches_clear_ = false;
  Index retraction_;  // The entry that says that caches may be in use after all.
};

}  // namespace larch::server

#include "server/leader/leadership_transfer.h"

#include "base/log.h"

namespace larch::server {

LeadershipTransfer::LeadershipTransfer(Instant now, ServerId target, consensus::Raft& raft,
                                       Proposer& proposer, RangeLeases& leases, const WriteGate& gate,
                                       const Options& options)
    : raft_(raft),
      proposer_(proposer),
      leases_(leases),
      gate_(gate),
      target_(target),
      any_will_do_from_(now + options.transfer_patience),
      gives_up_at_(now + options.longest_transfer) {
  leases.recall_all(now);
}

void LeadershipTransfer::poll(Instant now) {
  if (has_given_up()) return;
  if (!caches_clear_) {
    // The gate wakes us for both: the end of an earlier leader's leases, and of each recall.
    if (!gate_.is_open() || leases_.any_lease(now)) return;
    caches_clear_ = true;
    proposer_.declare_caches_clear(now, true);
  }
  if (now < gives_up_at_) {
    raft_.transfer_leadership(now, now < any_will_do_from_ ? target_ : ServerId{});
  } else if (raft_.can_propose()) {
    log::warning("no other server could take over, so this one goes on leading");
    proposer_.declare_caches_clear(now, false);
    retraction_ = raft_.last_index();
  }
}

}  // namespace larch::server

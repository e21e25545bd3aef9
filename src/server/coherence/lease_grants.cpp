#include "server/coherence/lease_grants.h"

#include <algorithm>

namespace larch::server {

void LeaseGrants::enlist(Instant now, AttachmentId attachment) {
  if (holders_.add(now, attachment, attachments_.epoch(attachment), raft_.last_index() + 1))
    proposer_.want_entry();
}

void LeaseGrants::on_heartbeat(Instant now, AttachmentId attachment, const wire::Heartbeat& heartbeat) {
  counters_.cache_hits += heartbeat.cache_hits;
  ++counters_.heartbeats;
  if (heartbeat.wants_lease || leases_.holds_any(attachment)) enlist(now, attachment);
  // An agent that is refused asks again at once. A thousand of those fill the network, and so keep our own
  // lease from coming back.
  if (heartbeat.wants_lease && !can_grant(now, attachment)) {
    held_.push_back({attachment, heartbeat, now + options_.longest_wait_for_lease});
  } else {
    answer(now, attachment, heartbeat);
  }
}

bool LeaseGrants::can_grant(Instant now, AttachmentId attachment) const {
  return !stopped_ && proposer_.first_entry_applied() && raft_.lease_until() > now &&
         holders_.may_lease(attachment, raft_.commit_index());
}

void LeaseGrants::answer(Instant now, AttachmentId attachment, const wire::Heartbeat& heartbeat) {
  Duration lease{};
  if (heartbeat.wants_lease && can_grant(now, attachment)) {
    lease = std::min(options_.cache_lease, raft_.lease_until() - now + options_.cache_grace);
    leases_.renew(attachment, now + lease);
    holders_.on_lease(attachment, now + lease);
  }
  wire::HeartbeatReply reply{heartbeat.tag, shortened_for_drift(lease), proposer_.logged()};
  if (format_ >= state::kFormat8) reply.stamp.value.time = {reply.logged.term, now.time_since_epoch()};
  attachments_.send(now, attachment, reply, wire::Patience::unawaited);
}

Instant LeaseGrants::poll(Instant now) {
  for (; !held_.empty(); held_.pop_front()) {
    const Held& held = held_.front();
    if (!attachments_.attached(held.attachment)) continue;
    if (now < held.until && !can_grant(now, held.attachment)) return held.until;
    answer(now, held.attachment, held.heartbeat);
  }
  return kNever;
}

}  // namespace larch::server

#include "server/receipts.h"

namespace larch::server {

void Receipts::on_added(LinkId link, const Claim& claim) {
  const SessionId session = claim.receipt.session;
  const auto told = told_.find(session);
  const RequestNumber before = told == told_.end() ? sessions_.used_by(session) : told->second;
  if (claim.receipt.number != before + 1 || has_large_merges_ || proposer_.has_unapplied_merge()) return;
  unsynced_.push_back({proposer_.added_inputs(), link, claim});
}

bool Receipts::on_reply(const wire::Reply& reply) {
  const auto told = told_.find(reply.session);
  if (told == told_.end() || !state::uses_number(reply)) return false;
  if (reply.number >= told->second) told_.erase(told);
  return true;
}

void Receipts::on_applied(const state::Outcome& outcome) {
  has_large_merges_ = outcome.has_large_merges;
  for (const SessionId session : outcome.ended) told_.erase(session);
}

void Receipts::poll(Instant now) {
  const EscrowId open = raft_.escrow().id;
  if (std::exchange(announced_, open) != open) {
    for (const LinkId link : links_.all()) announce_to(now, link);
  }
  if (unsynced_.empty()) return;
  const uint64_t synced = proposer_.inputs_through(raft_.synced_index());
  for (; !unsynced_.empty() && unsynced_.front().input <= synced; unsynced_.pop_front()) {
    const auto& [input, link, claim] = unsynced_.front();
    const wire::Receipt& receipt = claim.receipt;
    if (!open || claim.escrow != open || receipt.number <= sessions_.used_by(receipt.session) ||
        !sessions_.contains(receipt.session) || proposer_.unapplied_expiry())
      continue;
    told_[receipt.session] = receipt.number;
    last_told_ = input;
    ++counters_.receipts;
    links_.send(link, receipt);
  }
}

// An agent that hasn't heard only takes the usual way.
void Receipts::announce_to(Instant now, LinkId link) {
  if (links_.epoch(link) < wire::kEpochsWithEscrow) return;
  links_.send_notice(now, link, wire::Escrow{raft_.escrow().id, raft_.escrow().keepers});
}

}  // namespace larch::server

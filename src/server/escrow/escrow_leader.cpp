#include "server/escrow/escrow_leader.h"

#include <algorithm>

namespace larch::server {

RequestNumber EscrowLeader::last_sure(SessionId session) const {
  const auto told = told_.find(session);
  return told == told_.end() ? sessions_.used_by(session) : told->second.latest;
}

bool EscrowLeader::on_request(const wire::Request& request) {
  if (!wire::suits_escrow(request)) return false;
  policy_.count_request();
  return true;
}

void EscrowLeader::choose_escrow(Instant now) {
  const bool pays = policy_.poll(now, {raft_.last_index(), raft_.synced_index(), raft_.commit_index()});
  raft_.want_escrow(pays && proposer_.first_entry_applied());
}

void EscrowLeader::on_added(LinkId link, const Claim& claim) {
  if (has_large_merges_ || proposer_.has_unapplied_merge()) return;
  const Logged logged{proposer_.last_added(), link, claim};
  const RequestNumber next = last_sure(claim.receipt.session) + 1;
  if (claim.receipt.number == next) unsynced_.push_back(logged);
  if (claim.receipt.number == next + 1) early_.push_back(logged);
}

void EscrowLeader::admit_those_no_longer_early() {
  std::erase_if(early_, [this](const Logged& logged) {
    if (logged.input <= proposer_.last_applied()) return true;
    if (sessions_.used_by(logged.claim.receipt.session) + 1 != logged.claim.receipt.number) return false;
    unsynced_.insert(std::ranges::upper_bound(unsynced_, logged.input, {}, &Logged::input), logged);
    return true;
  });
}

bool EscrowLeader::follows_told_sets(const wire::Request& request) const {
  const auto told = told_.find(request.session.id);
  return told != told_.end() && !told->second.frees_locks && told->second.latest + 1 == request.number &&
         request.confirmed == told->second.latest;
}

bool EscrowLeader::on_reply(const wire::Reply& reply) {
  const auto told = told_.find(reply.session);
  if (told == told_.end() || !state::uses_number(reply)) return false;
  if (reply.number >= told->second.latest) told_.erase(told);
  return true;
}

void EscrowLeader::on_applied(const state::Outcome& outcome) {
  has_large_merges_ = outcome.has_large_merges;
  for (const SessionId session : outcome.ended) told_.erase(session);
  admit_those_no_longer_early();
}

void EscrowLeader::poll(Instant now) {
  const EscrowId open = raft_.escrow().id;
  if (std::exchange(announced_, open) != open) {
    for (const LinkId link : attachments_.all()) announce_to(now, link);
  }
  if (unsynced_.empty()) return;
  const InputNumber synced = proposer_.last_through(raft_.synced_index());
  for (; !unsynced_.empty() && unsynced_.front().input <= synced; unsynced_.pop_front()) {
    const auto& [input, link, claim] = unsynced_.front();
    const wire::Receipt& receipt = claim.receipt;
    if (!open || claim.escrow != open || receipt.number <= sessions_.used_by(receipt.session) ||
        !sessions_.contains(receipt.session) || proposer_.unapplied_expiry())
      continue;
    Told& told = told_[receipt.session];
    told = {receipt.number, told.frees_locks || claim.frees_locks};
    last_told_ = std::max(last_told_, input);
    ++counters_.receipts;
    attachments_.send(link, receipt);
  }
}

// An agent that hasn't heard only takes the usual way.
void EscrowLeader::announce_to(Instant now, LinkId link) {
  attachments_.send(now, link, wire::Escrow{raft_.escrow().id, raft_.escrow().keepers},
                    wire::Patience::notice);
}

}  // namespace larch::server

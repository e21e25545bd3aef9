#include "consensus/raft.h"

#include <algorithm>

#include "base/check.h"
#include "consensus/node.h"

namespace larch::consensus {

Raft::Raft(ServerId self, const Options& options, const Recovered& disk, uint64_t seed, Instant now)
    : node_(std::make_unique<Node>(self, options, disk, seed, now)), lease_length_(options.lease) {}

Raft::~Raft() = default;

void Raft::on_message(Instant now, Message&& message) { node_->on_message(now, std::move(message)); }

void Raft::on_unproven(const Message& message) { node_->learn_address(message); }

void Raft::on_written(Instant now, uint64_t sequence) { node_->on_written(now, sequence); }

void Raft::on_loaded(uint64_t tag, std::vector<Entry> entries) { node_->on_loaded(tag, std::move(entries)); }

void Raft::on_snapshot_installed(const SnapshotPosition& position) { node_->on_snapshot_installed(position); }

void Raft::on_snapshot_failed(Instant now) { node_->on_snapshot_failed(now); }

void Raft::on_store_durable(Index index, Index wanted) { node_->on_store_durable(index, wanted); }

void Raft::set_short_of_space(bool is_short) { node_->set_short_of_space(is_short); }

bool Raft::has_room_to_grow() const { return node_->has_room_to_grow(); }

Effects Raft::poll(Instant now) { return node_->poll(now); }

bool Raft::can_propose() const { return is_leader() && !node_->leading()->transfer; }

Index Raft::propose(Payload payload) {
  LARCH_CHECK(can_propose() && !payload.empty());
  return node_->append(std::move(payload));
}

std::vector<ServerId> Raft::silent_followers(Duration patience) const {
  return node_->silent_followers(patience);
}

size_t Raft::backlog_bytes() const {
  return node_->log().bytes_between(std::min(commit_index(), node_->synced()), last_index());
}

std::vector<Entry> Raft::take_committed(size_t max_bytes) { return node_->take_committed(max_bytes); }

SnapshotPosition Raft::position_at(Index index) const {
  return {index, node_->log().id_at(index).term, node_->log().membership_at(index)};
}

Instant Raft::lease_until() const {
  const Instant lease = is_leader() ? node_->leading()->lease : kLongAgo;
  return lease > paused_at_ + lease_length_ ? lease : kLongAgo;
}

Instant Raft::earlier_leases_ended() const { return node_->leading()->earlier_leases_ended; }

Index Raft::term_start() const { return is_leader() ? node_->leading()->term_start : Index{}; }

void Raft::set_recovery(Recovery recovery) { node_->set_recovery(std::move(recovery)); }

void Raft::want_escrow(bool wanted) { node_->want_escrow(wanted); }

const Escrow& Raft::escrow() const {
  static const Escrow kNone;
  return is_leader() ? node_->leading()->escrow : kNone;
}

EscrowId Raft::escrow_of_deposits() const { return node_->writes().deposits().last.escrow; }

bool Raft::takes_deposits(EscrowId escrow) const { return node_->takes_deposits(escrow); }

std::optional<uint64_t> Raft::deposit(EscrowId escrow, Deposit deposit) {
  return node_->deposit(escrow, std::move(deposit));
}

uint64_t Raft::written() const { return node_->writes().written(); }

void Raft::drop_deposits(const std::function<bool(const Deposit&)>& is_settled) {
  node_->writes().drop_deposits(is_settled);
}

Change Raft::add_member(ServerId id, const std::string& address) { return node_->add_member(id, address); }

Change Raft::remove_member(ServerId id) { return node_->remove_member(id); }

Change Raft::transfer_leadership(Instant now, ServerId target) {
  return node_->transfer_leadership(now, target);
}

void Raft::force_verified() { node_->become_verified(); }

ServerId Raft::self() const { return node_->self(); }

Nonce Raft::nonce() const { return node_->nonce(); }

Term Raft::term() const { return node_->term(); }

bool Raft::is_leader() const { return node_->leading() != nullptr; }

ServerId Raft::leader() const { return node_->leader(); }

bool Raft::verified() const { return node_->verified(); }

Index Raft::last_index() const { return node_->log().last().index; }

Index Raft::synced_index() const { return node_->synced(); }

Index Raft::commit_index() const { return node_->commit(); }

const Membership& Raft::membership() const { return node_->log().membership(); }

const std::string& Raft::address_of(ServerId id) const { return node_->address_of(id); }

void Raft::check(Invariants& rules) const { node_->check(rules); }

Report Raft::report(Instant now) const { return node_->report(now); }

}  // namespace larch::consensus

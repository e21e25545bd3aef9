#include "consensus/raft.h"

#include <algorithm>

#include "base/check.h"
#include "consensus/raft_impl.h"

namespace larch::consensus {

Raft::Raft(ServerId self, const Options& options, const Recovered& disk, uint64_t seed, Instant now)
    : impl_(std::make_unique<RaftImpl>(self, options, disk, seed, now)) {}

Raft::~Raft() = default;

void Raft::on_message(Instant now, Message&& message) { impl_->on_message(now, std::move(message)); }

void Raft::on_unproven(const Message& message) { impl_->learn_address(message); }

void Raft::on_written(Instant now, uint64_t sequence) { impl_->on_written(now, sequence); }

void Raft::on_loaded(LoadId tag, std::vector<Entry> entries) { impl_->on_loaded(tag, std::move(entries)); }

void Raft::on_snapshot_installed(const SnapshotPosition& position) { impl_->on_snapshot_installed(position); }

void Raft::on_snapshot_failed(Instant now) { impl_->on_snapshot_failed(now); }

void Raft::on_store_durable(Index index, Index wanted) { impl_->on_store_durable(index, wanted); }

void Raft::set_room_for_held_log(size_t bytes) { impl_->set_room_for_held_log(bytes); }

void Raft::note_resting(Instant now, ServerId id) { impl_->note_resting(now, id); }
void Raft::set_short_of_space(bool is_short) { impl_->set_short_of_space(is_short); }

bool Raft::has_room_to_grow() const { return impl_->has_room_to_grow(membership()); }

void Raft::set_applied(Index index) { impl_->set_applied(index); }

std::optional<Successor> Raft::readiest_successor(StoreHealth at_worst) const {
  return impl_->readiest_successor(at_worst);
}

std::optional<Successor> Raft::preferred_successor() const { return impl_->preferred_successor(); }
bool Raft::is_fit_to_lead(ServerId id) const { return impl_->is_fit_to_lead(id); }

Index Raft::stop_delivery() { return impl_->stop_delivery(); }

void Raft::set_store_flawed(bool is_flawed) { impl_->set_store_flawed(is_flawed); }

StoreHealth Raft::store_health() const { return impl_->store_health(); }

Effects Raft::poll(Instant now) { return impl_->poll(now); }

bool Raft::can_propose() const { return is_leader() && !impl_->leading()->transfer; }

Index Raft::propose(Payload payload) {
  LARCH_CHECK(can_propose() && !payload.empty());
  return impl_->append(std::move(payload));
}

std::vector<ServerId> Raft::silent_followers(Duration patience) const {
  return impl_->silent_followers(patience);
}

size_t Raft::backlog_bytes() const {
  return impl_->log().bytes_between(std::min(commit_index(), impl_->synced()), last_index());
}

std::vector<Entry> Raft::take_committed(size_t max_bytes) { return impl_->take_committed(max_bytes); }

SnapshotPosition Raft::position_at(Index index) const { return impl_->log().position_at(index); }

Instant Raft::lease_until() const { return impl_->lease_until(); }

void Raft::on_pause(Instant now) { impl_->on_pause(now); }

Instant Raft::earlier_leases_ended() const { return impl_->leading()->earlier_leases_ended; }

void Raft::end_wait_for_leases(Instant now) { impl_->end_wait_for_leases(now); }

void Raft::on_hung_up(ServerId id) { impl_->on_hung_up(id); }

Index Raft::term_start() const { return is_leader() ? impl_->leading()->term_start : Index{}; }

void Raft::set_recovery(Recovery recovery) { impl_->set_recovery(std::move(recovery)); }

void Raft::hasten_commits(ServerId id, Instant until) { impl_->hasten_commits(id, until); }
void Raft::require_of_keepers(Index applied) { impl_->require_of_keepers(applied); }

void Raft::want_escrow(bool wanted) { impl_->want_escrow(wanted); }

const Escrow& Raft::escrow() const {
  static const Escrow kNone;
  return is_leader() ? impl_->leading()->escrow : kNone;
}

EscrowId Raft::escrow_of_deposits() const { return impl_->writes().deposits().last.escrow; }

bool Raft::takes_deposits(EscrowId escrow) const { return impl_->takes_deposits(escrow); }

std::optional<uint64_t> Raft::deposit(EscrowId escrow, Deposit deposit) {
  return impl_->deposit(escrow, std::move(deposit));
}

uint64_t Raft::written() const { return impl_->writes().written(); }

void Raft::drop_deposits(const std::function<bool(const Deposit&)>& is_settled) {
  impl_->writes().drop_deposits(is_settled);
}

Change Raft::add_member(ServerId id, const std::string& address, const Place& place) {
  return impl_->add_member(id, address, place);
}

Change Raft::rearrange(const Membership& wanted) { return impl_->rearrange(wanted); }

Change Raft::remove_member(ServerId id) { return impl_->remove_member(id); }

Change Raft::transfer_leadership(Instant now, ServerId target) {
  return impl_->transfer_leadership(now, target);
}

bool Raft::wants_password() const { return impl_->wants_password(); }

void Raft::add_password(uint64_t password) { impl_->add_password(password); }

std::optional<uint64_t> Raft::password() const {
  const std::vector<uint64_t>& all = impl_->log().membership_at(impl_->commit()).passwords.all;
  return all.empty() ? std::nullopt : std::optional(all.back());
}

void Raft::force(Forcing forcing) { impl_->force(std::move(forcing)); }

bool Raft::heed_promotion(Term promotion) {
  impl_->heed_promotion(promotion);
  return impl_->writes().state_synced();
}

Term Raft::promotion() const { return impl_->promotion(); }

void Raft::promote(Instant now, std::vector<ServerId> heirs, Testimony testimony) {
  impl_->promote(now, std::move(heirs), std::move(testimony));
}

bool Raft::withdraw() {
  impl_->withdraw();
  return impl_->writes().state_synced();
}

Change Raft::go_on_alone(Instant now) { return impl_->go_on_alone(now); }

std::optional<Dismissal> Raft::dismissal_of(ServerId id) const { return impl_->dismissal_of(id); }

std::optional<Parting> Raft::on_dismissal(ServerId from, const Dismissal& dismissal) {
  return impl_->on_dismissal(from, dismissal);
}

ServerId Raft::self() const { return impl_->self(); }

Nonce Raft::nonce() const { return impl_->nonce(); }

Term Raft::term() const { return impl_->term(); }

bool Raft::is_leader() const { return impl_->leading() != nullptr; }

ServerId Raft::leader() const { return impl_->leader(); }

bool Raft::is_arbiter() const { return impl_->is_arbiter(); }

// No agent's data goes through a tiebreaker.
ServerId Raft::serving_leader() const {
  return membership().is_arbiter(leader()) || membership().is_tiebreaker(self()) ? ServerId{} : leader();
}

bool Raft::verified() const { return impl_->verified() && !impl_->is_fenced(); }

Index Raft::last_index() const { return impl_->log().last().index; }

Index Raft::synced_index() const { return impl_->synced(); }

Index Raft::commit_index() const { return impl_->commit(); }

const Membership& Raft::membership() const { return impl_->log().membership(); }

const std::string& Raft::address_of(ServerId id) const { return impl_->address_of(id); }

void Raft::check(Invariants& rules) const { impl_->check(rules); }

Report Raft::report(Instant now) const { return impl_->report(now); }

}  // namespace larch::consensus

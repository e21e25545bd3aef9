#include "server/escrow/escrow_keeper.h"

#include <absl/container/flat_hash_set.h>

#include "base/check.h"
#include "base/planted.h"
#include "wire/escrow.h"

namespace larch::server {
namespace {

// No time passes in it, so no session expires ahead of a write that it was told is done.
consensus::Payload entry_of(const std::vector<consensus::Deposit>& deposits) {
  std::string inputs;
  size_t count = 0;
  for (const consensus::Deposit& deposit : deposits) {
    inputs += deposit.input.view();
    for (codec::Decoder decoder(deposit.input.view()); !decoder.done(); ++count) decoder.next<state::Input>();
  }
  LARCH_CHECK(count >= deposits.size());
  return consensus::Payload(state::Entry::encode({}, false, count, inputs));
}

}  // namespace

// The last leader may never have seen some of them, and so recalled nothing for them.
consensus::Recovery recovery_of_deposits(Duration cache_grace) {
  return {entry_of, lengthened_for_drift(cache_grace)};
}

void EscrowKeeper::on_deposit(wire::ConnectionId agent, wire::Deposit&& deposit, uint64_t rights_changes) {
  const EscrowId escrow = deposit.copy.escrow;
  wire::Receipt receipt = wire::receipt_for(deposit.copy);
  wire::Request& request = deposit.copy.request;
  if (escrow <= before_start_ || !raft_.takes_deposits(escrow) || !sessions_.admits(request.session) ||
      is_settled(receipt.session, receipt.number) || !wire::suits_escrow(request))
    return;
  // A deposit lasts as long as its session, and a dead process's must not be replayed minutes later.
  if (sessions_.may_outlast_lease(receipt.session) && !planted(Bug::keep_deposits_of_reprieved)) return;
  if (escrow != raft_.escrow_of_deposits()) index_ = {};

  std::vector<Access> accesses = accesses_of(request.command);
  if (!updates_of(request.command).empty() && !planted(Bug::tell_behind_unlogged))
    receipt.writes_ahead = index_.writes_of_others(receipt.session, accesses);
  if (receipt.writes_ahead.size() > wire::kMaxDepositsAhead ||
      !add_span_accesses(request.command, accesses) || !has_turn(request) ||
      !index_.has_room_for(request.command) || !clocks_.can_stamp_as_follower(raft_.leader()) ||
      (index_.conflicts_with(receipt.session, accesses) && !planted(Bug::keep_conflicts))) {
    ++counters_.deposits_refused;
    return;
  }
  const state::Input input{{}, std::move(request), rights_changes};
  std::string inputs = codec::encode(input);
  // If the leader's entry is lost, only this says when the request was made.
  if (const auto stamp = clocks_.stamp_as_follower(raft_.leader()))
    codec::Encoder(inputs).put(state::Input{{}, state::Note{*stamp}});
  const std::optional<uint64_t> batch =
      raft_.deposit(escrow, {receipt.session, receipt.number, consensus::Payload(std::move(inputs))});
  if (!batch) {
    ++counters_.deposits_refused;
    return;
  }
  LARCH_CHECK(raft_.escrow_of_deposits() == escrow && *batch > raft_.written());
  ++counters_.deposits;
  index_.add(std::get<wire::Request>(input.what), std::move(accesses));
  if (planted(Bug::receipt_before_sync)) return transport_.send(agent, receipt);
  LARCH_CHECK(unsynced_.empty() || unsynced_.back().batch <= *batch);
  unsynced_.push_back({*batch, agent, std::move(receipt)});
}

// So a session's deposits are replayed in its own order, with no gap.
bool EscrowKeeper::has_turn(const wire::Request& request) const {
  const SessionId session = request.session.id;
  return wire::is_serial(request) || is_settled(session, request.number - 1) ||
         index_.contains(session, request.number - 1);
}

void EscrowKeeper::on_written() {
  for (; !unsynced_.empty() && unsynced_.front().batch <= raft_.written(); unsynced_.pop_front()) {
    transport_.send(unsynced_.front().agent, unsynced_.front().receipt);
  }
}

void EscrowKeeper::on_applied(const state::Outcome& outcome) {
  // A lock call that waits was never told, and might take up room for hours.
  const absl::flat_hash_set<std::pair<SessionId, RequestNumber>> queued(outcome.queued.begin(),
                                                                        outcome.queued.end());
  const auto is_needless = [&](SessionId session, RequestNumber number) {
    return is_settled(session, number) || queued.contains({session, number});
  };
  index_.drop(is_needless);
  raft_.drop_deposits(
      [&](const consensus::Deposit& deposit) { return is_needless(deposit.session, deposit.number); });
}

bool EscrowKeeper::is_settled(SessionId session, RequestNumber number) const {
  return number <= sessions_.used_by(session) || sessions_.has_ended(session);
}

}  // namespace larch::server

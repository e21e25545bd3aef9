#include "server/escrow/escrow_keeper.h"

#include "base/planted.h"

namespace larch::server {
namespace {

// No time passes in it, so no session expires ahead of a write that it was told is done.
consensus::Payload entry_of(const std::vector<consensus::Deposit>& deposits) {
  std::string inputs;
  for (const consensus::Deposit& deposit : deposits) inputs += deposit.input.view();
  return consensus::Payload(state::Entry::encode({}, false, deposits.size(), inputs));
}

}  // namespace

EscrowKeeper::EscrowKeeper(consensus::Raft& raft, wire::Transport& transport, const AppliedSessions& sessions,
                           Counters& counters, Duration cache_grace)
    : raft_(raft), transport_(transport), sessions_(sessions), counters_(counters) {
  // The last leader may never have seen some of them, and so recalled nothing for them.
  raft.set_recovery({entry_of, lengthened_for_drift(cache_grace)});
}

void EscrowKeeper::on_deposit(wire::ConnectionId agent, wire::Deposit&& deposit) {
  const wire::Receipt receipt = wire::receipt_for(deposit.copy);
  wire::Request& request = deposit.copy.request;
  if (!sessions_.admits(request.session) || is_settled(receipt.session, receipt.number) ||
      !wire::suits_escrow(request))
    return;
  const consensus::Payload input(codec::encode(state::Input{{}, std::move(request)}));
  const std::optional<uint64_t> batch =
      raft_.deposit(deposit.copy.escrow, {receipt.session, receipt.number, input});
  if (!batch) return;
  ++counters_.deposits;
  if (planted(Bug::receipt_before_sync)) return transport_.send(agent, receipt);
  unsynced_.push_back({*batch, agent, receipt});
}

void EscrowKeeper::on_written() {
  for (; !unsynced_.empty() && unsynced_.front().batch <= raft_.written(); unsynced_.pop_front()) {
    transport_.send(unsynced_.front().agent, unsynced_.front().receipt);
  }
}

void EscrowKeeper::on_applied() {
  raft_.drop_deposits(
      [this](const consensus::Deposit& deposit) { return is_settled(deposit.session, deposit.number); });
}

bool EscrowKeeper::is_settled(SessionId session, RequestNumber number) const {
  return number <= sessions_.used_by(session) || sessions_.has_ended(session);
}

}  // namespace larch::server

#include "agent/uplink/escrow_client.h"

#include <absl/container/inlined_vector.h>

namespace larch::agent {
namespace {

constexpr size_t kMaxKeeperBacklog = 64 << 10;  // Behind this much, the leader's Reply would come first.

}  // namespace

void EscrowClient::on_detached() {
  escrow_ = {};
  awaited_.clear();
}

std::optional<wire::Escrowed> EscrowClient::deposit(const wire::Request& request) {
  if (!escrow_.id || !wire::suits_escrow(request)) return std::nullopt;
  absl::InlinedVector<wire::ConnectionId, 4> keepers;
  for (const ServerId id : escrow_.keepers) {
    keepers.push_back(servers_.connection_to(id));
    if (!keepers.back() || transport_.backlog(keepers.back()) > kMaxKeeperBacklog) return std::nullopt;
  }
  const Awaited awaited{++last_tag_, 1 + keepers.size(), !frees_locks(request.command)};
  if (!awaited_.try_emplace({request.route, request.session.id, request.number}, awaited).second)
    return std::nullopt;
  wire::Message message = wire::Deposit{{escrow_.id, awaited.tag, request}};
  for (const wire::ConnectionId keeper : keepers) transport_.send(keeper, message);
  return std::move(std::get<wire::Deposit>(message).copy);
}

std::optional<wire::Reply> EscrowClient::on_receipt(const wire::Receipt& receipt) {
  const auto found = awaited_.find(std::tuple(receipt.route, receipt.session, receipt.number));
  if (found == awaited_.end() || found->second.tag != receipt.tag || --found->second.receipts > 0)
    return std::nullopt;
  return wire::Reply{receipt.route, receipt.session, receipt.number};
}

EscrowClient::Sequel EscrowClient::on_reply(const wire::Reply& reply) {
  const auto ended = awaited_.extract(std::tuple(reply.route, reply.session, reply.number));
  if (!ended || ended.mapped().receipts > 0) return Sequel::pass_on;
  const bool as_told = reply.result.ok() && !(reply.repeat && ended.mapped().writes);
  return as_told ? Sequel::drop : Sequel::contradiction;
}

}  // namespace larch::agent

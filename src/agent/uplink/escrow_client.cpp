#include "agent/uplink/escrow_client.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <iterator>

#include "base/planted.h"
#include "wire/escrow.h"

namespace larch::agent {
namespace {

constexpr size_t kMaxKeeperBacklog = 64 << 10;  // Behind this much, the leader's Reply would come first.

}  // namespace

void EscrowClient::on_detached() {
  escrow_ = {};
  awaited_.clear();
}

bool EscrowClient::deposit(const wire::Request& request,
                           absl::FunctionRef<void(const wire::Message&)> forward) {
  if (!escrow_.id) return false;
  // Behind a call that waits for its commit, it would gain nothing.
  const auto before = awaited_.find(Call{request.route, request.session.id, request.number - 1});
  if ((!wire::is_serial(request) && before == awaited_.end()) || !wire::suits_escrow(request)) return false;
  absl::InlinedVector<wire::ConnectionId, 4> keepers;
  for (const uint64_t start : escrow_.keepers) {
    keepers.push_back(servers_.connection_to(start));
    if (!keepers.back() || transport_.backlog(keepers.back()) > kMaxKeeperBacklog) return false;
  }
  const Awaited awaited{.tag = ++last_tag_,
                        .receipts = 1 + keepers.size(),
                        .writes = !updates_of(request.command).empty(),
                        .has_turn = wire::is_serial(request) || before->second.is_answered() ||
                                    planted(Bug::answer_out_of_turn)};
  if (!awaited_.try_emplace({request.route, request.session.id, request.number}, awaited).second)
    return false;
  // The leader's copy first. On a thin link its Reply may then come before the keepers have had theirs.
  wire::Message message = wire::Escrowed{escrow_.id, awaited.tag, request};
  forward(message);
  message = wire::Deposit{std::get<wire::Escrowed>(std::move(message))};
  for (const wire::ConnectionId keeper : keepers) transport_.send(keeper, message);
  return true;
}

bool EscrowClient::on_receipt(const wire::Receipt& receipt) {
  const Call call{receipt.route, receipt.session, receipt.number};
  const auto found = awaited_.find(call);
  if (found == awaited_.end() || found->second.tag != receipt.tag || found->second.receipts == 0)
    return false;
  Awaited& awaited = found->second;
  --awaited.receipts;
  awaited.in_recalls += receipt.in_recalls.value;
  awaited.floor = std::max(awaited.floor, receipt.floor);
  if (receipt.result) awaited.result = *receipt.result;
  std::ranges::copy(receipt.calls_logged, std::back_inserter(awaited.calls_logged));
  std::ranges::copy(receipt.writes_ahead, std::back_inserter(awaited.writes_ahead));
  if (awaited.receipts == 0 && !awaited.writes_ahead.empty()) {
    std::ranges::sort(awaited.calls_logged);
    std::erase_if(awaited.writes_ahead, [&](wire::CallMark write) {
      return std::ranges::binary_search(awaited.calls_logged, write);
    });
  }
  if (!awaited.is_answered()) return awaited.has_turn && awaited.receipts == 1;
  reply_early(call, awaited);
  give_turn_after(call);
  return false;
}

void EscrowClient::reply_early(const Call& call, const Awaited& awaited) {
  const auto [route, session, number] = call;
  replies_.push_back({.route = route,
                      .session = session,
                      .number = number,
                      .result = awaited.result,
                      .in_recalls = {awaited.in_recalls},
                      .floor = awaited.floor,
                      .busy = {busy_}});
}

void EscrowClient::give_turn_after(Call call) {
  for (auto& [route, session, number] = call;;) {
    ++number;
    const auto next = awaited_.find(call);
    if (next == awaited_.end() || std::exchange(next->second.has_turn, true) || !next->second.is_answered())
      return;
    reply_early(call, next->second);
  }
}

EscrowClient::Sequel EscrowClient::on_reply(const wire::Reply& reply) {
  busy_ = reply.busy.value;
  const Call call{reply.route, reply.session, reply.number};
  const auto ended = awaited_.extract(call);
  if (!ended) return Sequel::pass_on;
  const Awaited& awaited = ended.mapped();
  if (awaited.is_answered())
    return reply.result == awaited.result && !(reply.repeat && awaited.writes) ? Sequel::drop
                                                                               : Sequel::contradiction;
  if (reply.result.ok()) give_turn_after(call);
  return Sequel::pass_on;
}

}  // namespace larch::agent

#include "sim/processes/operator_process.h"

#include <utility>

namespace larch::sim {
namespace {

constexpr Duration kAnswerPatience = 400ms;
constexpr Duration kPause = 30ms;

std::string arguments_of(const OperatorOrder& order, const Setup& setup) {
  if (order.verb == "verify_mark") return fmt::format(R"({{"token":{}}})", order.subject);
  if (order.verb == "format_raise") return fmt::format(R"({{"to":{}}})", order.subject);
  if (order.verb == "revoke") return fmt::format(R"({{"name":"agent{}"}})", order.subject);
  if (order.verb == "rights_set")
    return fmt::format(R"({{"name":"agent{}","rights":"{}"}})", order.subject, order.rights);
  if (order.verb == "member_set")
    return fmt::format(R"({{"ids":[{}],"role":"{}"}})", order.subject, name_of(order.role));
  if (order.verb == "site_prefer") return fmt::format(R"({{"site":"{}"}})", kSites.at(order.subject));
  if (order.verb != "member_add") return fmt::format(R"({{"id":{}}})", order.subject);
  const consensus::Place place = setup.place_of({order.subject});
  return fmt::format(R"({{"id":{0},"address":"server{0}","role":"{1}","site":"{2}"}})", order.subject,
                     name_of(place.role), place.site);
}

}  // namespace

OperatorOrder OperatorProcess::take_first() {
  OperatorOrder order = std::move(orders_.front());
  orders_.pop_front();
  first_is_sent_ = false;
  return order;
}

void OperatorProcess::give(OperatorOrder order) {
  timeline().trace("the operator orders {} {}", order.verb, order.subject);
  orders_.push_back(std::move(order));
  request_poll();
}

void OperatorProcess::on_open(Instant /*now*/, wire::ConnectionId connection, wire::Role /*peer*/) {
  if (!std::exchange(first_is_sent_, true)) watch_.on_first_sent(orders_.front());
  send(connection, wire::AdminCall{{1}, orders_.front().verb, arguments_of(orders_.front(), setup_)});
}

void OperatorProcess::on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) {
  close(connection);
  on_close(now, connection, {});
  const auto* reply = std::get_if<wire::AdminReply>(&message);
  if (reply == nullptr || reply->status == Status::retry) return;
  const OperatorOrder order = take_first();
  if (reply->status != Status::ok) return;
  if (!setup_.may_lose_writes) watch_.on_yes();
  timeline().tally("orders done: " + order.verb);
  if (order.on_done) order.on_done();
}

void OperatorProcess::on_close(Instant now, wire::ConnectionId /*connection*/,
                               const std::string& /*reason*/) {
  connection_ = {};
  move_on_at_ = now + kPause;
}

Instant OperatorProcess::poll(Instant now) {
  if (now < move_on_at_) return move_on_at_;
  close(std::exchange(connection_, {}));
  while (!orders_.empty() && orders_.front().give_up_at <= timeline().now()) take_first();
  if (orders_.empty()) return kNever;
  connection_ = dial(fmt::format("server{}", ++turn_ % (setup_.servers + setup_.spare_servers) + 1));
  move_on_at_ = now + kAnswerPatience;
  return move_on_at_;
}

}  // namespace larch::sim

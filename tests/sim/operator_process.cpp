#include "sim/operator_process.h"

#include <utility>

namespace larch::sim {
namespace {

constexpr Duration kAnswerPatience = 400ms;
constexpr Duration kPause = 30ms;

}  // namespace

void OperatorProcess::give(Order order) {
  timeline().trace("the operator orders {} {}", order.verb, order.arguments);
  orders_.push_back(std::move(order));
  request_poll();
}

void OperatorProcess::on_open(Instant /*now*/, wire::ConnectionId connection, wire::Role /*peer*/) {
  send(connection, wire::AdminCall{1, orders_.front().verb, orders_.front().arguments});
}

void OperatorProcess::on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) {
  close(connection);
  on_close(now, connection, {});
  const auto* reply = std::get_if<wire::AdminReply>(&message);
  if (reply == nullptr || reply->status == Status::retry) return;
  const Order order = std::move(orders_.front());
  orders_.pop_front();
  if (reply->status != Status::ok) return;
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
  while (!orders_.empty() && orders_.front().give_up_at <= timeline().now()) orders_.pop_front();
  if (orders_.empty()) return kNever;
  connection_ = dial(fmt::format("server{}", ++turn_ % servers_ + 1));
  move_on_at_ = now + kAnswerPatience;
  return move_on_at_;
}

}  // namespace larch::sim

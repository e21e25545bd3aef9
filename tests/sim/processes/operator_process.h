#pragma once

#include <deque>

#include "sim/processes/process.h"
#include "sim/setup.h"
#include "sim/watches/order_watch.h"

namespace larch::sim {

// An operator's tool. It gives one order at a time, to each server in turn until one says yes or no.
class OperatorProcess final : public Process, private wire::Endpoint {
 public:
  OperatorProcess(Timeline& timeline, Network& network, OrderWatch& watch, const Setup& setup)
      : Process(timeline, network, "operator", wire::Role::admin), watch_(watch), setup_(setup) {}

  void give(OperatorOrder order);
  bool idle() const { return orders_.empty(); }
  wire::Endpoint& endpoint() override { return *this; }

 private:
  void on_start() override {}
  void on_death() override {}
  void on_open(Instant now, wire::ConnectionId connection, wire::Role peer) override;
  void on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) override;
  void on_close(Instant now, wire::ConnectionId connection, const std::string& reason) override;
  Instant poll(Instant now) override;

  OperatorOrder take_first();

  OrderWatch& watch_;
  const Setup& setup_;
  std::deque<OperatorOrder> orders_;
  bool first_is_sent_ = false;
  size_t turn_ = 0;
  wire::ConnectionId connection_;
  Instant move_on_at_;
};

}  // namespace larch::sim

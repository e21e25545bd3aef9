#pragma once

#include <deque>

#include "sim/process.h"

namespace larch::sim {

// An operator's tool. It gives one order at a time, to each server in turn until one says yes or no.
class OperatorProcess final : public Process, private wire::Endpoint {
 public:
  struct Order {
    std::string verb;
    std::string arguments;
    Time give_up_at = Time::max();
    Task on_done;  // Only after a yes.
  };

  OperatorProcess(Timeline& timeline, Network& network, size_t servers)
      : Process(timeline, network, "operator", wire::Role::admin), servers_(servers) {}

  void give(Order order);
  bool idle() const { return orders_.empty(); }
  wire::Endpoint& endpoint() override { return *this; }

 private:
  void on_start() override {}
  void on_death() override {}
  void on_open(Instant now, wire::ConnectionId connection, wire::Role peer) override;
  void on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) override;
  void on_close(Instant now, wire::ConnectionId connection, const std::string& reason) override;
  Instant poll(Instant now) override;

  const size_t servers_;
  std::deque<Order> orders_;
  size_t turn_ = 0;
  wire::ConnectionId connection_;
  Instant move_on_at_;
};

}  // namespace larch::sim

#pragma once

#include "net/loop.h"
#include "wire/transport.h"

namespace larch::net {

// Lets the loop spin only for a while after a message that a program may be waiting on. Else the pings and
// heartbeats of a few hundred idle peers would keep a core busy.
class SpinGate final : public wire::Endpoint {
 public:
  SpinGate(Loop& loop, wire::Endpoint& core, Duration open_for)
      : loop_(loop), core_(core), open_for_(open_for) {
    loop_.spin_until({});
  }

  void on_open(Instant now, wire::ConnectionId connection, wire::Role peer) override {
    core_.on_open(now, connection, peer);
  }
  void on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) override {
    if (!is_routine(message)) loop_.spin_until(now + open_for_);
    core_.on_message(now, connection, std::move(message));
  }
  void on_close(Instant now, wire::ConnectionId connection, const std::string& reason) override {
    core_.on_close(now, connection, reason);
  }
  Instant poll(Instant now) override { return core_.poll(now); }

 private:
  // A follower's answers are, since the request that they commit has opened the gate already.
  static bool is_routine(const wire::Message& message) {
    const auto* frame = std::get_if<wire::RaftFrame>(&message);
    return (frame != nullptr && !frame->in_log_order) || std::holds_alternative<wire::Ping>(message) ||
           std::holds_alternative<wire::Pong>(message) || std::holds_alternative<wire::Heartbeat>(message) ||
           std::holds_alternative<wire::HeartbeatReply>(message) ||
           std::holds_alternative<wire::Probe>(message) || std::holds_alternative<wire::Echo>(message) ||
           std::holds_alternative<wire::Timings>(message);
  }

  Loop& loop_;
  wire::Endpoint& core_;
  const Duration open_for_;
};

}  // namespace larch::net

#pragma once

#include <functional>
#include <utility>

#include "base/log.h"
#include "base/pause_watch.h"
#include "wire/transport.h"

namespace larch::wire {

// Stands between a real network and a core, and tells of a pause before the core can rely on a lease.
class PauseGuard final : public Endpoint {
 public:
  PauseGuard(Endpoint& core, std::function<void(Instant)> on_pause)
      : core_(core), on_pause_(std::move(on_pause)) {}

  void on_open(Instant now, ConnectionId connection, Role peer) override {
    core_.on_open(now, connection, peer);
  }
  void on_message(Instant now, ConnectionId connection, Message&& message) override {
    look(now);
    core_.on_message(now, connection, std::move(message));
  }
  void on_close(Instant now, ConnectionId connection, const std::string& reason) override {
    core_.on_close(now, connection, reason);
  }
  Instant poll(Instant now) override {
    look(now);
    return core_.poll(now);
  }

 private:
  void look(Instant now) {
    const Duration gain = watch_.check(now);
    if (gain == Duration::zero()) return;
    log::warning("the wall clock jumped by {:.3f} s, as after a pause, so leases are asked for again",
                 seconds_in(gain));
    on_pause_(now);
  }

  Endpoint& core_;
  const std::function<void(Instant)> on_pause_;
  PauseWatch watch_;
};

}  // namespace larch::wire

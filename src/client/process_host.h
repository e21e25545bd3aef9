#pragma once

#include "client/core.h"
#include "net/loop.h"
#include "net/network.h"

namespace larch::client {

// A core on this process's clock and sockets.
class ProcessHost final : public Host {
 public:
  // The caller has network() serve the core, or something that wraps it.
  ProcessHost(net::Loop& loop, ClientOptions options);

  net::Network& network() { return network_; }
  Core& core() { return core_; }

  Instant now() override { return BootClock::now(); }
  void wake() override { loop_.wake(); }
  cache::LeaseTable lease_table(wire::ConnectionId connection) override {
    return cache::LeaseTable::mapped(network_.take_descriptor(connection));
  }

 private:
  net::Loop& loop_;
  net::Network network_;
  Core core_;
};

}  // namespace larch::client

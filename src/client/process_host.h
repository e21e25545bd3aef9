#pragma once

#include "client/core.h"
#include "client/origin.h"
#include "net/loop.h"
#include "net/network.h"

namespace larch::client {

// A core on this process's clock and sockets.
class ProcessHost final : public Host, private net::Loop::Poller {
 public:
  // The caller has network() serve the core, or something that wraps it.
  ProcessHost(net::Loop& loop, ClientOptions options);
  ~ProcessHost() override { loop_.remove(*this); }

  const Origin& origin() const { return origin_; }
  net::Network& network() { return network_; }
  Core& core() { return core_; }

  Instant now() override { return BootClock::now(); }
  void wake() override { loop_.wake(); }
  cache::LeaseTable lease_table(wire::ConnectionId connection) override {
    return cache::LeaseTable::mapped(network_.take_descriptor(connection));
  }

 private:
  // Ends a forked child's run of the loop before it sends anything, or takes the parent's events.
  Instant poll(Instant /*now*/) override {
    origin_.check();
    return kNever;
  }

  const Origin origin_;
  net::Loop& loop_;
  net::Network network_;
  Core core_;
};

}  // namespace larch::client

#pragma once

#include "base/pause_watch.h"
#include "client/loop/core.h"
#include "client/loop/origin.h"
#include "net/descriptor.h"
#include "net/loop.h"
#include "net/network.h"

namespace larch::client {

// `folder` is opened if a socket can only be dialled through the working folder.
ClientOptions with_fixed_agents(ClientOptions options, net::Descriptor& folder);

// A core on this process's clock and sockets.
class ProcessHost final : public Host {
 public:
  // The caller has network() serve the core, or something that wraps it.
  ProcessHost(net::Loop& loop, ClientOptions options);

  const Origin& origin() const { return fork_guard_.origin; }
  net::Network& network() { return network_; }
  Core& core() { return core_; }

  Instant now() override { return BootClock::now(); }
  Duration uncounted(Instant now) override { return pauses_.check(now); }
  void check_process() const override { origin().check(); }
  void wake() override { loop_.wake(); }
  cache::LeaseTable lease_table(wire::ConnectionId connection) override {
    return cache::LeaseTable::mapped(network_.take_descriptor(connection));
  }
  usage::Wills* wills() override { return &wills_; }

 private:
  // Ends a forked child's run of the loop before it sends anything, or takes the parent's events.
  struct ForkGuard final : net::Loop::Poller {
    explicit ForkGuard(net::Loop& guarded) : loop(guarded) { loop.add(*this); }
    ~ForkGuard() override { loop.remove(*this); }
    Instant poll(Instant /*now*/) override {
      origin.check();
      return kNever;
    }

    net::Loop& loop;
    const Origin origin;
  };

  net::Loop& loop_;
  net::Descriptor folder_;       // The working folder, if a socket can't be dialled by its whole path.
  ForkGuard fork_guard_{loop_};  // Polled before the network, as it is made first.
  PauseWatch pauses_;
  net::Network network_;
  usage::Wills wills_;
  Core core_;
};

}  // namespace larch::client

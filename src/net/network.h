#pragma once

#include <memory>
#include <string>

#include "net/address.h"
#include "net/descriptor.h"
#include "net/loop.h"
#include "net/tls/tls.h"
#include "wire/transport.h"

namespace larch::net {

struct NetworkOptions {
  std::shared_ptr<Tls> tls;  // None for a client, which has only Unix sockets.
  LookUp look_up = ask_the_system;
  Duration connect_timeout = 1s;     // For each address.
  Duration handshake_timeout = 10s;  // From connecting until on_open.
  // A TCP connection closes when its data or its keepalive probes go unacknowledged for this long.
  Duration dead_peer_timeout = 10s;
  // Then the sender moves to its next key. AES-GCM is safe for about 24 million full records (RFC 8446, 5.5).
  uint64_t records_per_key = 1 << 20;
  size_t max_backlog = 256 << 20;       // Bytes queued on one connection.
  size_t max_local_backlog = 16 << 20;  // The same, for one accepted on a Unix socket.
  // Threads that help the loop are made to suit so many cores. They do all handshakes, and from four cores
  // also the sockets, TLS and coding, whenever the loop would else be busy for `load_to_share` of its time.
  size_t cores = 0;
  double load_to_share = 0.7;
  bool is_restless = false;  // For fault tests: that work moves to and fro, whatever the load.
  // A dialled Unix connection moves to shared memory, if the listener agrees. That saves system calls only
  // while a side is awake, so it is for loops that spin.
  bool offer_rings = false;
};

struct UnixListener {
  std::string path;
  unsigned mode = 0660;
  int descriptor = -1;  // If set, each client gets a copy with the preamble. The caller keeps it open.
};

using wire::Peer;

// Real sockets for one Endpoint: TCP with mutual TLS, and Unix sockets. A dialled TCP peer must be a server.
// Several may share a Loop, which must outlive them. Use it on the Loop's thread, or while the Loop is not
// running.
//
//   Loop loop;
//   Network network(loop, {.tls = tls});
//   Core core(network);
//   network.serve(core);
//   loop.run();
class Network final : public wire::Transport {
 public:
  explicit Network(Loop& loop, NetworkOptions options = {});
  ~Network() override;

  // Call once, before the Loop's next turn. The Endpoint is polled in every turn from then on.
  void serve(wire::Endpoint& endpoint);

  // Both throw std::runtime_error. Returns the port, which the system picks if the address has port 0.
  uint16_t listen_tcp(const std::string& address);
  // Makes the folder, and replaces the socket of a dead process but not that of a live one.
  void listen_unix(const UnixListener& listener);

  wire::ConnectionId dial(const std::string& address) override;
  void send(wire::ConnectionId connection, const wire::Message& message) override;
  void give(wire::ConnectionId connection, wire::Message&& message) override;
  size_t backlog(wire::ConnectionId connection) const override;
  bool is_congested(wire::ConnectionId connection) const override;
  const Peer* peer(wire::ConnectionId connection) const override;
  std::optional<Duration> dial_trip(wire::ConnectionId connection) const override;
  Instant last_progress(wire::ConnectionId connection) const override;
  void close(wire::ConnectionId connection) override;
  double strain() const override;

  // What came with the preamble of a dialled Unix socket, if anything. There from on_open.
  Descriptor take_descriptor(wire::ConnectionId connection);
  // Stops or resumes reading, so that a local peer that sends too much stalls only itself. Messages already
  // read still arrive.
  void pause_reading(wire::ConnectionId connection, bool paused);

 private:
  class Hub;
  std::unique_ptr<Hub> hub_;
};

}  // namespace larch::net

#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "wire/message.h"

// How the logic of server, agent and client meets a network, real or simulated. All calls are on one thread,
// and a Transport never calls its Endpoint from inside a call by that Endpoint.
namespace larch::wire {

using ConnectionId = Id<struct ConnectionTag>;  // Never reused.

// From the certificate, or `local` over a Unix socket.
enum class Role { server, agent, admin, local };

// Who is at the other end of a connection.
struct Peer {
  Role role = Role::local;
  std::string name;     // From the certificate, such as server-2.
  std::string address;  // For logs. An accepted connection's says little, since routers rewrite it.
  uint8_t version = kNewestVersion;  // Of the wire format, as both sides speak it.
  std::string rights;                // That the certificate was made with, as the text of Rights.
  std::optional<uint32_t> user;      // Of a local process, by the kernel's word.
};

// A connection delivers each message once, or closes. They arrive in order, except that between machines one
// that waits may be passed by those of other lanes (wire/lanes.h).
class Transport {
 public:
  virtual ~Transport() = default;
  // `address` is host:port, or a socket's path. on_open or on_close follows within a bounded time.
  virtual ConnectionId dial(const std::string& address) = 0;
  // How long the other machine took to answer that dial, before any handshake. None until it has.
  virtual std::optional<Duration> dial_trip(ConnectionId connection) const = 0;
  // Queues the message; all that is queued leaves together after the next poll. Ignored unless open.
  // A connection whose queue passes its limit is closed.
  virtual void send(ConnectionId connection, const Message& message) = 0;
  // The same, but it may save a copy.
  virtual void give(ConnectionId connection, Message&& message) { send(connection, message); }
  // Bytes queued and not yet taken by the network. Where other threads send, it may be up to 16 KiB too high.
  virtual size_t backlog(ConnectionId connection) const = 0;
  // Whether the link is far behind with what is queued, by its recent pace. What is optional should stay off
  // it.
  virtual bool is_congested(ConnectionId connection) const = 0;
  // Null unless the connection is open.
  virtual const Peer* peer(ConnectionId connection) const = 0;
  // When a large message, or a crowd of small ones, last came closer to arriving, in either direction. Else
  // the distant past.
  virtual Instant last_progress(ConnectionId connection) const = 0;
  // Sends what it can without waiting. No event for this connection follows, not even on_close.
  virtual void close(ConnectionId connection) = 0;
  // The share of its time that this thread has lately worked, or one that sends for it, if that is more.
  virtual double strain() const { return 0; }
};

// `now` is always read after the event happened.
class Endpoint {
 public:
  virtual ~Endpoint() = default;
  // For dialled and accepted connections alike.
  virtual void on_open(Instant now, ConnectionId connection, Role peer) = 0;
  virtual void on_message(Instant now, ConnectionId connection, Message&& message) = 0;
  virtual void on_close(Instant now, ConnectionId connection, const std::string& reason) = 0;
  // Called after each burst of events, and no later than the time that it last returned.
  virtual Instant poll(Instant now) = 0;
};

}  // namespace larch::wire

#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "client/async_client.h"
#include "gateway/common/processes.h"

// How the logic of a foreign protocol meets its socket and the client library. All calls are on one thread,
// and a Peer never calls its Translator from inside a call by that Translator.
namespace larch::gateway {

// Both protocols allow one request at a time, so only a broken peer gets this far ahead, in either direction.
inline constexpr size_t kMaxBufferedBytes = 1 << 20;

// What a site's own global directory calls the tree.
inline constexpr std::string_view kDefaultDatabase = "/larch.dat";

// The agent's settings, as far as its ports need them.
struct PortSettings {
  std::string socket;
  std::vector<std::string> databases;  // The tree's names beside kDefaultDatabase.
};

// One program's connection.
class Peer {
 public:
  virtual ~Peer() = default;
  virtual const PortSettings& settings() const = 0;
  virtual void send(std::string_view bytes) = 0;
  // Nothing more is delivered or can be sent. The Translator is destroyed once what it has sent has left.
  virtual void close() = 0;
  // True after close(), and once the program has gone or left too many replies unread.
  virtual bool closing() const = 0;
  // As of now for a `mumps` that can be seen. Of any other program, only a stop is known, within a second.
  // Bytes from it that are still to be delivered make any program busy.
  virtual Activity activity() const = 0;
  virtual Instant now() const = 0;
  // There is one timer, so this replaces any task that has not run yet.
  virtual void at(Instant time, std::function<void()> task) = 0;
  // Once. The session is renewed while the program runs. An empty `owner.machine` means this one. `started`
  // is the program's own word on when it started. Connections that are surely one process's share a session,
  // so make one call at a time.
  virtual std::unique_ptr<AsyncSession> open_session(wire::Owner owner, uint64_t started) = 0;
  // The one that the session's owner named, or else one that is this connection's alone.
  virtual Process& process() = 0;
  // Whether that file or environment is a name of the tree. Were every name one, two databases would merge.
  virtual bool serves_database(std::string_view name) const { return name == kDefaultDatabase; }
  // For a protocol whose locks say which process they are for.
  virtual void note_client(std::string_view /*id*/) {}
  // For a protocol in which a process has a connection for each region.
  virtual void note_region(std::string_view /*name*/) {}
  // Before a request that takes a lock, makes an update or relies on the process's id, which must be refused
  // if this returns false. For a protocol that names no process it notes the session, which must have opened.
  virtual bool note_stake() { return true; }
  // For such a protocol: whether an update whose connection has gone may yet apply. This program may be the
  // one that sent it.
  virtual bool has_stray_updates() { return false; }
  // Whether the program has closed its end, though what it sent before may still be unread.
  virtual bool has_hung_up() { return false; }
  // The program has said goodbye after it was told of its expiry.
  virtual void note_exit() {}
};

// Destroying it means that the connection has closed.
class Translator {
 public:
  virtual ~Translator() = default;
  virtual void on_bytes(std::string_view bytes) = 0;
  // True while a part of a request has arrived and the rest is awaited.
  virtual bool mid_request() const = 0;
  // True while the program awaits a reply.
  virtual bool answering() const = 0;
  virtual bool holds_locks() const = 0;
  // True for good once the program has sent a request before the reply to its last.
  virtual bool pipelines() const { return false; }
  // While this is false, an urgent byte is delivered as an ordinary one, which saves two system calls a read.
  virtual bool expects_urgent() const { return false; }
  virtual void on_urgent(uint8_t /*byte*/) {}
  // Whether the next connection must know of it: it has an update unanswered or, if its process has a name,
  // may hold locks or rely on its id. Asked only after Peer::note_stake().
  virtual bool has_stake() const { return false; }
};

using MakeTranslator = std::unique_ptr<Translator> (*)(Peer& peer);

// Calls `done` at once if the cache in this process has the answer.
template <class Done>
void read_soonest(AsyncSession& session, Read read, Done done) {
  if (auto result = session.try_read(read)) {
    done(std::move(*result));
  } else {
    session.read(std::move(read), std::move(done));
  }
}

}  // namespace larch::gateway

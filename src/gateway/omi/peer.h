#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "client/async_client.h"

// How the logic of OMI meets its socket and the client library. All calls are on one thread,
// and a Peer never calls its Translator from inside a call by that Translator.
namespace larch::omi {

// OMI allows one request at a time, so only a broken peer gets this far ahead, in either direction.
inline constexpr size_t kMaxBufferedBytes = 1 << 20;

// An update applies this soon after its connection was last seen open, or never. A new connection makes none
// for as long, so that it can't be overtaken by one that its program gave up at another agent.
inline constexpr Duration kUpdateLife = 500ms;

// One program's connection.
class Peer {
 public:
  virtual ~Peer() = default;
  virtual void send(std::string_view bytes) = 0;
  // Nothing more is delivered or can be sent. The Translator is destroyed once what it has sent has left.
  virtual void close() = 0;
  // True after close(), and once the program has gone or left too many replies unread.
  virtual bool closing() const = 0;
  // There is one timer, so this replaces any task that has not run yet.
  virtual void after(Duration delay, std::function<void()> task) = 0;
  // Once. The session is renewed while the connection is open.
  virtual std::unique_ptr<AsyncSession> open_session(std::string program) = 0;
  // Whether that environment is a name of the tree. Were every name one, two databases would merge.
  virtual bool serves_database(std::string_view /*name*/) const { return false; }
  // Before an update, which must be refused if this returns false. The session must have opened.
  virtual bool note_writer() { return true; }
  // Whether an update whose connection has gone may yet apply there. This program may be its sender.
  virtual bool has_stray_updates(const Span& /*span*/) { return false; }
  virtual Duration age() const { return kUpdateLife; }  // Of the connection.
  // That long from now, for an update's deadline. None if the cluster can keep none.
  virtual Instant deadline_in(Duration /*life*/) const { return kNever; }
  // Whether the program has closed its end, though what it sent before may still be unread.
  virtual bool has_hung_up() { return false; }
};

// Destroying it means that the connection has closed.
class Translator {
 public:
  virtual ~Translator() = default;
  virtual void on_bytes(std::string_view bytes) = 0;
  // True while a part of a request has arrived and the rest is awaited.
  virtual bool mid_request() const = 0;
  // True for good once the program has sent a request before the reply to its last.
  virtual bool pipelines() const = 0;
  virtual const std::optional<Span>& updating() const = 0;  // What its unanswered update may change.
};

}  // namespace larch::omi

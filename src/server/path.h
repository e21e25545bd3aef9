#pragma once

#include "wire/transport.h"

namespace larch::server {

// The way to one attached agent: its own connection, or a channel of a follower's relay connection.
struct Path {
  wire::ConnectionId connection;
  uint64_t channel = 0;
  auto operator<=>(const Path&) const = default;
};

inline void send(wire::Transport& transport, Path path, const wire::Message& message) {
  if (path.channel == 0) {
    transport.send(path.connection, message);
  } else {
    transport.send(path.connection, wire::Relayed{path.channel, wire::encode(message)});
  }
}

}  // namespace larch::server

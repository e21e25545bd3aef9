#pragma once

#include "wire/transport.h"

namespace larch::server {

// The way to one attached agent: its own connection, or a channel of a follower's relay connection.
struct Path {
  wire::ConnectionId connection;
  uint64_t channel = 0;
  auto operator<=>(const Path&) const = default;
};

// A follower numbers its channels from here, so that the leader can tell whose they are. Only speed depends
// on it.
inline constexpr int kChannelBits = 40;
constexpr uint64_t channel_base(ServerId follower) { return follower.value << kChannelBits; }
constexpr ServerId follower_of(Path path) { return {path.channel >> kChannelBits}; }

inline void send(wire::Transport& transport, Path path, const wire::Message& message) {
  if (path.channel == 0) {
    transport.send(path.connection, message);
  } else {
    transport.send(path.connection, wire::Relayed{path.channel, wire::encode(message)});
  }
}

}  // namespace larch::server

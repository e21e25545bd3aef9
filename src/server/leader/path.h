#pragma once

#include "wire/outbox.h"

namespace larch::server {

// The way to one attached agent: its own connection, or a channel of a follower's relay connection.
struct Path {
  wire::ConnectionId connection;
  wire::ChannelId channel;
  auto operator<=>(const Path&) const = default;
};

inline void send(wire::Outbox& outbox, Instant now, Path path, wire::Message&& message,
                 wire::Patience patience = wire::Patience::none) {
  if (!path.channel) {
    outbox.send(now, path.connection, std::move(message), patience);
  } else {
    outbox.send(now, path.connection, wire::Relayed{path.channel, wire::encode(message)}, patience);
  }
}

}  // namespace larch::server

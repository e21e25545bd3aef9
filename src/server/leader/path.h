#pragma once

#include "wire/flow/outbox.h"

namespace larch::server {

// The way to one attached agent: its own connection, or a channel of a follower's relay connection.
struct Path {
  wire::ConnectionId connection;
  wire::ChannelId channel;
  auto operator<=>(const Path&) const = default;
};

void send(wire::Outbox& outbox, Instant now, Path path, wire::Message&& message,
          wire::Patience patience = wire::Patience::none);

}  // namespace larch::server

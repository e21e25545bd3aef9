#pragma once

#include "base/planted.h"
#include "wire/flow/outbox.h"

namespace larch::server {

// The way to one attached agent: its own connection, or a channel of a follower's relay connection.
struct Path {
  wire::ConnectionId connection;
  wire::ChannelId channel;
  auto operator<=>(const Path&) const = default;
};

inline void send(wire::Outbox& outbox, Instant now, Path path, wire::Message&& message,
                 wire::Patience patience = wire::Patience::none, bool is_ward = false) {
  if (!path.channel) {
    outbox.send(now, path.connection, std::move(message), patience);
  } else {
    // Bare answers touch no range, and may be large.
    const auto* answers = std::get_if<wire::Answers>(&message);
    wire::Relayed relayed{path.channel, wire::encode(message)};
    relayed.is_for_ward = is_ward && (answers == nullptr || answers->fill);
    if (planted(Bug::pass_bulletins) && (answers != nullptr || std::holds_alternative<wire::Reply>(message)))
      relayed.is_for_ward = false;
    outbox.send(now, path.connection, std::move(relayed), patience);
  }
}

}  // namespace larch::server

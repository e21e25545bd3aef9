#include "server/leader/path.h"

#include "base/planted.h"

namespace larch::server {

void send(wire::Outbox& outbox, Instant now, Path path, wire::Message&& message, wire::Patience patience,
          bool is_ward) {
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

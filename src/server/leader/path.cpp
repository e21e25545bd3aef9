#include "server/leader/path.h"

namespace larch::server {

void send(wire::Outbox& outbox, Instant now, Path path, wire::Message&& message, wire::Patience patience) {
  if (path.channel) message = wire::Relayed{path.channel, wire::encode(message)};
  outbox.send(now, path.connection, std::move(message), patience);
}

}  // namespace larch::server

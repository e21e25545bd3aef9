#include "agent/feed_relay.h"

namespace larch::agent {
namespace {

constexpr size_t kMostBacklog = 4 << 20;

}  // namespace

void pass_on_wish(wire::Transport& transport, const Servers& servers, wire::ConnectionId client,
                  wire::WantChanges&& wish) {
  if (!wish.server)
    return transport.send(client, wire::ChangesPage{.tag = wish.tag, .servers = servers.for_readers()});
  const wire::ConnectionId server = servers.connection_to(wish.server);
  if (!server || transport.backlog(server) > kMostBacklog)
    return transport.send(client, refusal_of(wish, Status::retry, "the agent can't reach it"));
  wish.route = {client.value};
  transport.give(server, std::move(wish));
}

void pass_on_page(wire::Transport& transport, wire::ChangesPage&& page) {
  const wire::ConnectionId client{page.route.value};
  const wire::Peer* peer = transport.peer(client);
  if (peer != nullptr && peer->role == wire::Role::local && transport.backlog(client) <= kMostBacklog)
    transport.give(client, std::move(page));
}

}  // namespace larch::agent

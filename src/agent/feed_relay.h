#pragma once

#include "agent/uplink/servers.h"

// Carries the feed of changes between clients and servers. Each reader chooses its server, and asks again.
namespace larch::agent {

void pass_on_wish(wire::Transport& transport, const Servers& servers, wire::ConnectionId client,
                  wire::WantChanges&& wish);
void pass_on_page(wire::Transport& transport, wire::ChangesPage&& page);

}  // namespace larch::agent

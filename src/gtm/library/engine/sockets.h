#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "gtm/library/engine/engine.h"

namespace larch::gtm {

// Stands in for a GT.CM server on one connection, inside the call that sends each request, with signals
// postponed. It takes a frame without its length, and returns a whole frame, or nothing if none is due.
using Peer = std::function<std::string(std::string_view frame)>;

// Gives a peer to each connection whose address is kInProcessAddress. All others go through.
void intercept_sockets(const Engine& engine, std::function<Peer()> accept);

bool has_other_server();  // Whether the engine may have a connection to a real one.
// Whether that unlock has names for both the library and such a server. Neither hears of it.
bool would_reach_both(void (*unlock)());

}  // namespace larch::gtm

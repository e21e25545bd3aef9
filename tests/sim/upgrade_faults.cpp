#include "sim/faults.h"

namespace larch::sim {

void Faults::restart_in_release(ServerProcess& server, uint32_t newest_format) {
  if (server.running()) later(random_.spread(1ms, 300ms), [&server] { server.start(); });
  server.kill();
  server.install_release(newest_format);
}

// One server changes its release, or all get the new one. The operator confirms whether or not that is in
// order, and may take a server back at the same moment.
void Faults::change_releases() {
  if (random_.one_in(2)) {
    ServerProcess& server = some_server();
    restart_in_release(server, server.has_next_release() ? kNewestFormat : kNextFormat);
  } else {
    for (ServerProcess& server : world_.servers())
      later(random_.between(0s, 1s), [this, &server] { restart_in_release(server, kNextFormat); });
  }
  later(random_.between(500ms, 3s), [this] {
    order("format_raise", kNextFormat, 1s);
    if (random_.one_in(2))
      later(random_.spread(100us, 200ms), [this] { restart_in_release(some_server(), kNewestFormat); });
  });
}

}  // namespace larch::sim

#pragma once

#include "config/config.h"

namespace larch::server {

// Runs one server on real sockets, threads and disks, until SIGINT or SIGTERM. A leader hands over first.
void run_server(const config::Config& config, ServerId id);

}  // namespace larch::server

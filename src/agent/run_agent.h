#pragma once

#include "config/config.h"

namespace larch::agent {

// Runs an agent on real sockets until SIGINT or SIGTERM. Throws std::runtime_error if it can't start.
void run(const config::Config& config);

}  // namespace larch::agent

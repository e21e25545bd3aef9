#pragma once

#include "gtm/library/process.h"

namespace larch::gtm {

// Answers the engine's socket calls for each region whose address is kInProcessAddress or the settings' port.
// All others go through.
void intercept_sockets(Process& process);
// Instead, for a process that found no agent: it must not reach whoever listens on that port, now or later.
void refuse_connections(const Engine& engine, uint16_t port, std::string_view cause);

}  // namespace larch::gtm

#pragma once

#include "gtm/library/rewind/pages.h"
#include "gtm/library/rewind/rewind.h"

// Brings signals, faults and the deadline to the owner, even if M code never calls the library.
namespace larch::gtm::rewind {

// `compiled` is where the engine puts M code.
void prepare_watchdog(const Engine& engine, Memory compiled);
void open_watchdog();  // Before the first checkpoint. Throws std::system_error.
bool is_watchdog_blocked();

}  // namespace larch::gtm::rewind

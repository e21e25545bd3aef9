#pragma once

#include "gtm/library/engine/engine.h"
#include "gtm/setup/settings.h"

namespace larch::gtm {

// Keeps the engine from taking another folder's global directory for this process's own, or the reverse.
void guard_foreign_directories(const Engine& engine, const Settings& settings);

}  // namespace larch::gtm

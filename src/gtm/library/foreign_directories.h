#pragma once

#include "gtm/library/engine.h"
#include "gtm/setup/settings.h"

namespace larch::gtm {

// Keeps the engine from taking another folder's global directory for one of this process's own.
void guard_foreign_directories(const Engine& engine, const Settings& settings);

}  // namespace larch::gtm

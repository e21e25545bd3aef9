#pragma once

#include "gtm/library/engine.h"
#include "gtm/setup/settings.h"

namespace larch::gtm {

// Release 0.6.0 wrote the same file names into every larch.gld, and they mean the reader's own agent and
// local file. So in the engine's copy of another folder's larch.gld, this gives them names that are refused.
void guard_unmarked_directories(const Engine& engine, const Settings& settings);

}  // namespace larch::gtm

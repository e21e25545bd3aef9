#pragma once

#include "gtm/library/engine/engine.h"

namespace larch::gtm {

// The engine knows a global directory by its inode, which a later file could get once that one is replaced.
// This keeps the inode of each that it has read taken. It also refuses one that gtm-env should have replaced.
void guard_replaced_directories(const Engine& engine);

}  // namespace larch::gtm

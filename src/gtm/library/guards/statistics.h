#pragma once

#include "gtm/library/engine/engine.h"

namespace larch::gtm {

// GDE gives each region a twin for its statistics, and maps a part of ^%YGS to each twin. The engine takes
// every such part for a file, and crashes on a remote region's. This maps those parts elsewhere, in the
// engine's copy of each global directory.
void guard_statistics(const Engine& engine);

}  // namespace larch::gtm

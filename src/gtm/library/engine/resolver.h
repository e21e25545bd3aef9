#pragma once

#include "gtm/library/engine/engine.h"

namespace larch::gtm {

// What the engine is told instead of kInProcessAddress. Its socket is real, but never connects.
inline constexpr const char* kStandInAddress = "[127.0.0.1]:1";
inline constexpr uint16_t kStandInPort = 1;

// Answers every look-up that the engine makes on its way to that address, so that the way depends neither on
// a name server nor on which addresses the machine has.
void intercept_resolver(const Engine& engine);

}  // namespace larch::gtm

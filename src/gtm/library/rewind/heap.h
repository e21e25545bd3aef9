#pragma once

#include "gtm/library/engine/engine.h"
#include "gtm/library/rewind/image.h"

namespace larch::gtm::rewind {

// Serves the engine's malloc and its executable mappings from the image, where their books are too.
// `on_first_use` is called beneath the engine's first allocation.
void serve_memory(const Engine& engine, Image& image, void (*on_first_use)());

}  // namespace larch::gtm::rewind

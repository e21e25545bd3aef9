#pragma once

#include <string_view>
#include <vector>

#include "gtm/library/engine.h"

namespace larch::gtm {

// Has the engine call `first` just before each of those imports, whatever their arguments. Call it once.
void add_detours(const Engine& engine, const std::vector<std::string_view>& imports, void (*first)());

}  // namespace larch::gtm

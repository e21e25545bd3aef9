#pragma once

#include <vector>

#include "journals/records.h"

namespace larch::journals {

// The engine journals a removal, runs its triggers, and only then removes. This takes a transaction's updates
// in the journals' order, and gives them in that of their effects. Nothing marks where a trigger within a
// trigger ends, so it throws std::runtime_error if that would matter.
std::vector<Update> in_order_of_effect(std::vector<Part> parts, Time time);

}  // namespace larch::journals

#pragma once

#include <string_view>

namespace larch::gtm {

// Whether a function that the engine calls could let anyone outside the process learn of a write.
enum class Reach { harmless, barrier, unknown };

Reach reach_of(std::string_view import);

}  // namespace larch::gtm

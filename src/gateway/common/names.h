#pragma once

#include <string_view>

#include "tree/key.h"

namespace larch::gateway {

// The key for a name as M writes it: a global with its caret, or without one a name that only LOCK takes.
// Throws Error if the name holds a zero byte, which would be read as the start of a subscript.
Key key_of_name(std::string_view name);

}  // namespace larch::gateway

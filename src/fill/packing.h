#pragma once

#include <optional>
#include <string>

#include "tree/nodes.h"

// How a Fill's nodes cross the network; docs/internals/wire-format.md specifies it.
namespace larch::fill {

// No fill of a server's takes more, in any form.
inline constexpr size_t kMaxUnpackedBytes = 4 << 20;

std::string pack(const Nodes& nodes);
// Nothing, if they are malformed or too large.
std::optional<Nodes> unpack(std::string_view bytes);

}  // namespace larch::fill

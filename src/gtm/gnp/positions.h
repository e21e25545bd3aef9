#pragma once

#include <string_view>

#include "tree/operations.h"

// GT.M sends a walk not as a reference but as a position among encoded keys, which need not be a key itself.
// These turn each into the read that finds the same node. They throw Error for a position that GT.M never
// makes. Like a Key's bytes, a position here lacks the second of its two closing zeros.
namespace larch::gnp {

// `last_subscript` is that subscript's offset, or zero to step through the names of globals.
Order order_at(std::string_view position, size_t last_subscript, bool reverse);
Query reverse_query_at(std::string_view position);

}  // namespace larch::gnp

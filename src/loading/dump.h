#pragma once

#include "loading/load.h"

namespace larch::loading {

// Sorted, without those that lie within others. If there are none, the empty key. Throws Error for a bad one.
std::vector<Key> outermost(std::vector<Key> roots);

// Writes a ZWR extract of these subtrees as they were at one instant, in collation order and each node once.
// With no roots it writes every global. Returns the count of nodes.
// It writes to standard output, and walks once if that is a file, and else twice.
uint64_t dump(Session& session, std::vector<Key> roots, Dialect dialect, const OnProgress& on_progress);

}  // namespace larch::loading

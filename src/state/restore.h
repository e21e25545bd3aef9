#pragma once

#include "state/store.h"

namespace larch::state {

// Readies a restored store for a new cluster. Its sessions expire, so the next holders of their locks are
// warned of half-done work, and their ids are not used again. The tree, the merges in progress and the
// operators' record carry on, and so do the limits set by `larch rights`. No Machine may be using the store.
// For `origin`, see Standing.
void begin_anew(Store& store, const Bookmark& bookmark, uint64_t origin);

}  // namespace larch::state

#pragma once

#include "state/store.h"

namespace larch::state {

struct Beginning {
  uint64_t origin = 0;  // See Standing.
  Fence least_fence;    // Fencing numbers go on from here, or if that is no rise, from far beyond the last.
};

// Readies a restored store for a new cluster. Its sessions expire, so the next holders of their locks are
// warned of half-done work, and their ids are not used again. The tree, the merges in progress and the
// operators' record carry on, and so do the limits set by `larch rights`. No Machine may be using the store.
void begin_anew(Store& store, const Bookmark& bookmark, const Beginning& beginning);

}  // namespace larch::state

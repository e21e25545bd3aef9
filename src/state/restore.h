#pragma once

#include "state/store.h"

namespace larch::state {

// Readies a backup's store for a new cluster, in one write: no session, lock or view is left, while the tree,
// the merges in progress and the counters carry on. No Machine may be using the store.
void forget_sessions(Store& store, const Bookmark& bookmark);

}  // namespace larch::state

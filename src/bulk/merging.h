#pragma once

#include "bulk/workshop.h"

namespace larch::bulk {

// Makes one series of all that has been read, in which each node has the last value that it was given.
// A table is rewritten only if another has a key among its own, or if it is very small.
const Series& merge_all(const Options& options, Workshop& workshop, Progress& progress);

}  // namespace larch::bulk

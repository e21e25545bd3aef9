#pragma once

#include "bench/target.h"

namespace larch::bench::mumps {

// Each session is a `mumps` process, on whichever database this process's environment names: a local file,
// GT.CM or Larch. The clinic's actions run in it as M routines. Throws if GT.M can't be run.
std::unique_ptr<Target> target();

}  // namespace larch::bench::mumps

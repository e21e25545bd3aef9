#pragma once

#include "base/id.h"

namespace larch::wire {

// The latest promotion that a server knows of. An agent of release 0.9.0 shuns a server that names an earlier
// one than another, and sends it this.
struct Promoted {
  Term term;
  LARCH_OPEN_FIELDS(term)
  bool operator==(const Promoted&) const = default;
};

}  // namespace larch::wire

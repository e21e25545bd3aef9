#pragma once

#include "base/id.h"

namespace larch::wire {

// The latest promotion that a server knows of. An agent passes it on to any server that names an earlier one.
struct Promoted {
  Term term;
  uint64_t proof = 0;  // Only a member can make it, so no agent can fence a cluster on its own word.
  bool is_unfinished = false;
  Term called_off;  // An operator has made unfinished promotions before this void.
  LARCH_OPEN_FIELDS(term, proof, is_unfinished, called_off)
  bool operator==(const Promoted&) const = default;
};

}  // namespace larch::wire

#pragma once

#include <vector>

#include "state/locks/ruling.h"
#include "state/locks/waits.h"

namespace larch::state {

struct RingSearch {
  std::vector<Ruling> rulings;  // None only if there is no ring. They may leave some for the next search.
  size_t steps = 0;
};

// Looks for rings of waits that the suspects lead to. On a ring that passes through queue order, it excuses
// the latest wait that only yields. On a ring of holders, the latest to arrive fails. Its steps are in
// proportion to the names of the waits that it reaches, and to the holders of those names.
RingSearch search_for_rings(Waits& waits);

}  // namespace larch::state

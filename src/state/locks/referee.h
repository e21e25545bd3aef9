#pragma once

#include <optional>
#include <vector>

#include "state/locks/holds.h"
#include "state/locks/ruling.h"
#include "state/locks/waits.h"

namespace larch::state {

// Looks between entries for waits that would never end: those on a ring, and those that later calls keep
// passing. It decides nothing until a leader logs its rulings, so all of it may change without a new format.
// Every replica has one, and it repeats a ruling until that shows in the table.
class Referee {
 public:
  std::vector<Ruling> look(Waits& waits, const Holds& holds, ClusterTime now);
  // When it wants to look next, if that may be sooner than a leader's next tick.
  std::optional<ClusterTime> next_look(Waits& waits) const;

 private:
  void look_for_rings(Waits& waits, ClusterTime now, std::vector<Ruling>& rulings);
  void look_for_passed_waits(const Waits& waits, const Holds& holds, ClusterTime now,
                             std::vector<Ruling>& rulings);

  ClusterTime next_ring_search_{};
  ClusterTime next_round_{};
};

}  // namespace larch::state

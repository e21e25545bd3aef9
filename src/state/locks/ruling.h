#pragma once

#include <cstdint>
#include <vector>

#include "base/id.h"

namespace larch::state {

using Ticket = Id<struct TicketTag>;  // A place in the order of waits.

// One lock call that waits.
struct WaitId {
  SessionId session;
  Ticket arrival;
  LARCH_FIELDS(session, arrival)
};

// What the leader's Referee has decided about a wait. It does nothing if that wait, or a witness, has ended.
struct Ruling {
  enum class What : uint8_t {
    deadlock,  // It fails.
    excuse,    // From now on only holders are in its way.
    insist,    // That, and later calls that conflict with it wait.
    relent,    // They no longer do.
  };
  friend constexpr What last_value(What /*any*/) { return What::relent; }

  What what = What::deadlock;
  WaitId wait;
  std::vector<WaitId> witnesses;  // Of a deadlock: those that follow it on the ring.
  LARCH_FIELDS(what, wait, witnesses)
};

}  // namespace larch::state

#pragma once

#include "base/time.h"

namespace larch {

// Longer than a cache's lease, so by then every one that was asked for before the pause has ended.
inline constexpr Duration kDistrustAfterPause = 1s;

// A hypervisor that pauses a machine may stop its boot clock, and afterwards set only its wall clock right.
// This notices when the wall clock has gained. Whoever relies on a lease must then count that time as gone.
// Whoever waits one out must not, since the wall clock may merely have been set.
class PauseWatch {
 public:
  PauseWatch();
  // The gain since the last call, or zero. `now` is recent. It makes no system call.
  Duration check(Instant now);

 private:
  Duration wall_ahead_;
};

}  // namespace larch

#pragma once

#include "base/time.h"
#include "gtm/library/engine/engine.h"

namespace larch::gtm::rewind {

// All the engine's timers share one alarm. While there is a checkpoint a change to it is only noted, and it
// is made when that is dropped. So a timer that was undone never rings, and one whose cancelling was undone
// does.
void defer_alarms(const Engine& engine, void (*on_change)());
Instant deferred_alarm();  // Or kNever.

}  // namespace larch::gtm::rewind

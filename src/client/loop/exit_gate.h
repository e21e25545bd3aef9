#pragma once

#include <functional>

#include "base/time.h"

// Keeps callbacks from running while exit() destroys the statics that they may use. The clients' threads
// can't simply be stopped, since a static's destructor may still use a session. It may even wait for a
// callback, so they are held back for a while and not for good.
namespace larch::client {

// Before a client's thread starts.
void watch_for_exit();

// Runs and destroys the callback, unless the process is exiting. Returns whether it did.
bool run_unless_exiting(std::function<void()>& callback);
// When callbacks may run again. In the past unless the process is exiting.
Instant callbacks_held_until();

}  // namespace larch::client

#pragma once

#include <array>
#include <csignal>
#include <ctime>

#include "base/time.h"

namespace larch::gtm {

// The engine has room for one pending event, and a second replaces it. It can't serve one during a wait for
// Larch, so the signals that would post more are held here. Each is sent again as long after the last event
// was served as it came after it, up to a second. Any sooner, it would cut that event's trap short.
// Call it in a signal's handler, or with signals postponed.
class HeldEvents {
 public:
  // For SIGINT, SIGHUP or SIGALRM. Whether its handler may run now.
  bool admits(int signal, Instant came, bool has_event);
  Instant alarm_came() { return slot(SIGALRM).came; }  // Or kNever, if none is held.
  void on_no_event();
  // The engine is about to wait with an event pending, and will look at that only after a signal.
  void before_wait();

 private:
  struct Slot {
    int signal = 0;
    Instant came = kNever;
    pid_t owner = 0;  // Of the timer, which no child inherits.
    timer_t timer{};

    void send_after(Duration delay);
  };

  Slot& slot(int signal);
  Slot& first();
  bool pass(Slot& held);
  void follow(Slot& later) const;  // Has it come after the first, in case that doesn't.

  std::array<Slot, 3> slots_{{{SIGINT}, {SIGHUP}, {SIGALRM}}};
  int last_signal_ = 0;  // That was admitted.
  Instant last_came_;
  Instant due_ = kNever;    // When the first is sent again.
  Duration nudge_after_{};  // Zero outside a wait.
};

}  // namespace larch::gtm

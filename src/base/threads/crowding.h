#pragma once

#include "base/time.h"

namespace larch {

// Judges whether other threads want a spinner's core. A thread that yields to a busy one waits out its whole
// turn, where one that slept would be woken at once. So slow yields bring a rest from spinning, and the rests
// grow for as long as the spinning between them loses more time than it saves.
class Crowding {
 public:
  bool is_resting(Instant now) const { return now < rest_end_; }
  void note_yield(Instant began, Instant ended);
  void note_wake_up_saved() { gain_ += kWakeUp; }

 private:
  static constexpr Duration kWakeUp = 100us;

  Instant losses_repaid_;
  Instant rest_end_;
  Duration gain_{};  // Since the last rest.
  int rest_scale_ = 1;
};

}  // namespace larch

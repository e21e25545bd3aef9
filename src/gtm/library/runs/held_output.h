#pragma once

#include <string>
#include <string_view>

#include "base/time.h"

namespace larch::gtm {

// A little output that waits for its transaction's commit, as if it were slow to arrive.
class HeldOutput {
 public:
  // False unless it goes to a terminal, a pipe, a socket or the standard output, with room for it.
  bool take(int descriptor, std::string_view bytes);
  void on_wait() { last_wait_ = BootClock::now(); }  // For the cluster.
  Instant due() const;                               // By when it must leave, or kNever.
  void begin_hold();                                 // Also of what the engine has yet to flush.
  bool is_for_opened_device() const;                 // And not for the principal one.
  void before_commit();                              // From then on it leaves even if the process is killed.
  // Whether the principal device would block a first write.
  bool lacks_room(int descriptor) const;
  // Whether the process would be blocked in a write by now, had nothing been held, or else will be at its
  // commit.
  bool is_stuck(bool holds_flush);
  // For the engine's own flush, if the hold has made it meet a pause. False if it is to be written as usual.
  bool take_late(int descriptor, std::string_view bytes);
  void discard();
  void flush();  // It doesn't wait for a paused screen.

 private:
  bool would_block() const;  // If it were let out now.

  int descriptor_ = -1;
  std::string bytes_;
  Instant since_ = kNever;
  Instant last_wait_;
  bool has_courier_ = false;
  bool had_room_ = false;  // At some time since the hold began.
  Instant late_until_;
};

}  // namespace larch::gtm

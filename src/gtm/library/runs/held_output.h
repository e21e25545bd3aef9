#pragma once

#include <string>
#include <string_view>

#include "base/time.h"

namespace larch::gtm {

// Output for one device that waits for a commit, as if it were slow to arrive.
class HeldOutput {
 public:
  bool empty() const { return bytes_.empty(); }
  // For a run. False unless it goes to a terminal, a pipe or a socket. Its flush blocks, as the write would
  // have.
  bool join_run(int descriptor, std::string_view bytes);

  // From here on they are for an awaited transaction, whose later writes and locks pass its output.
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
  void flush();  // A transaction's doesn't wait for a paused screen.

 private:
  bool would_block() const;  // If it were let out now.

  int descriptor_ = -1;
  std::string bytes_;
  size_t room_ = 0;  // For a run's.
  Instant since_ = kNever;
  Instant last_wait_;
  bool has_courier_ = false;
  bool had_room_ = false;  // At some time since the hold began.
  Instant late_until_;
};

}  // namespace larch::gtm

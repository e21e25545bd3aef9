#pragma once

#include <atomic>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace larch::gtm {

// Output for one device that waits for a commit, as if it were slow to arrive. The engine believes that it
// has been written.
//
// Invariant: no write is sent to the cluster while output that came before it is held, or has been lost
// with no error or input since. Only the process's own scratch nodes may pass what a run holds.
class HeldOutput {
 public:
  bool empty() const { return bytes_.empty(); }
  // For a run. False unless it goes to a terminal, a pipe or a socket. Its flush blocks, as the write would
  // have.
  bool join_run(int descriptor, std::string_view bytes);

  // From here on they are for an awaited transaction, whose output leaves just before its commit.
  // False unless it goes to a terminal, a pipe, a socket or the standard output, with room for it.
  bool take(int descriptor, std::string_view bytes);
  void on_wait() { last_wait_ = BootClock::now(); }  // For the cluster.
  Instant due() const;                               // By when it must leave, or kNever.
  void begin_hold();                                 // Also of what the engine has yet to flush.
  // Whether the principal device would block a first write.
  bool lacks_room(int descriptor) const;
  // Whether the process would be blocked in a write by now, had nothing been held, or else will be at its
  // commit.
  bool is_stuck(bool holds_flush);
  // If not, the output may have left, so the guard must end next.
  bool find_device_gone();
  // For the engine's own flush, if the hold has made it meet a pause. False if it is to be written as usual.
  bool take_late(int descriptor, std::string_view bytes);

  // The engine keeps a terminal's output in a buffer of its own, until a timer rings. A run would hold that
  // up, or undo it. This is whether some may be there for a line that the program has opened, such as a
  // printer's.
  bool may_be_in_engine();
  void on_line_used(int descriptor);

  void discard();
  void flush();  // A transaction's doesn't wait for a paused screen.

  // Whether a flush has failed, and the program has yet to hear of it. A rewind would make it forget, so no
  // checkpoint may be taken meanwhile.
  bool has_unheard_loss() const { return has_unheard_loss_; }
  // After an error or its next input, what it writes no longer takes that output for granted.
  void on_heard() { has_unheard_loss_ = false; }

 private:
  bool is_for_opened_device() const;  // And not for the principal one.
  bool would_block() const;           // If it were let out now.
  bool deliver();

  std::set<int> lines_;
  int descriptor_ = -1;
  std::string bytes_;
  // Where each piece of those begins. A device keeps a write of up to PIPE_BUF apart from other processes'
  // writes, so a run's piece is as many of the program's own as fit in that.
  std::vector<size_t> pieces_;
  size_t room_ = 0;  // For a run's.
  Instant since_ = kNever;
  Instant last_wait_;
  bool had_room_ = false;  // At some time since the hold began.
  Instant late_until_;
  std::atomic<bool> has_unheard_loss_ = false;  // A handler may clear it.
};

}  // namespace larch::gtm

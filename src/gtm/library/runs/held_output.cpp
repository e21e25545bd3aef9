#include "gtm/library/runs/held_output.h"

#include <unistd.h>

#include <climits>
#include <csignal>
#include <utility>

#include "base/check.h"
#include "base/planted.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/host.h"
#include "gtm/library/rewind/alarm.h"
#include "gtm/library/runs/courier.h"

namespace larch::gtm {
namespace {

// A transaction may queue for long in an overload, which is just when it meets conflicts.
constexpr Duration kLongestHold = 60s;
constexpr Duration kLongestWithoutWait = 2s;
constexpr Duration kLatestFlush = 1s;
constexpr Duration kLatestTimedFlush = 500ms;  // The engine's comes 300 ms after a write.

}  // namespace

bool HeldOutput::join_run(int descriptor, std::string_view bytes) {
  LARCH_CHECK(since_ == kNever && !has_unheard_loss());
  if (planted(Bug::rewind_passes_output)) return false;
  if (bytes_.empty()) {
    descriptor_ = descriptor;
    room_ = courier::are_any_at_work() ? 0 : room_in_link(descriptor);
  }
  if (descriptor != descriptor_ || bytes.empty() || bytes_.size() + bytes.size() > room_) return false;
  if (pieces_.empty() || bytes_.size() + bytes.size() - pieces_.back() > PIPE_BUF)
    pieces_.push_back(bytes_.size());
  bytes_ += bytes;
  return true;
}

bool HeldOutput::take(int descriptor, std::string_view bytes) {
  if (bytes_.size() + bytes.size() > PIPE_BUF) return false;
  if (bytes_.empty()) {
    if (!can_hold_output(descriptor) || courier::are_any_at_work()) return false;
    descriptor_ = descriptor;
    begin_hold();
    had_room_ = true;
  }
  if (descriptor != descriptor_) return false;
  pieces_.push_back(bytes_.size());
  bytes_ += bytes;
  return true;
}

void HeldOutput::begin_hold() {
  if (since_ != kNever) return;
  since_ = last_wait_ = BootClock::now();
  had_room_ = !would_block();
}

bool HeldOutput::is_for_opened_device() const { return !bytes_.empty() && descriptor_ > STDERR_FILENO; }

bool HeldOutput::would_block() const {
  if (since_ == kNever) return false;
  return bytes_.empty() ? is_terminal(STDOUT_FILENO) && is_full(STDOUT_FILENO) : is_full(descriptor_);
}

bool HeldOutput::lacks_room(int descriptor) const {
  return bytes_.empty() && descriptor <= STDERR_FILENO && (is_full(descriptor) || courier::are_any_at_work());
}

// A courier takes what met the pause only because it was held.
bool HeldOutput::is_stuck(bool holds_flush) {
  had_room_ |= !would_block();
  return is_for_opened_device() ? would_block() : holds_flush && !had_room_;
}

bool HeldOutput::find_device_gone() {
  if (bytes_.empty()) return false;
  if (!can_hold_output(descriptor_)) return !is_full(descriptor_);
  if (!has_peer_finished(descriptor_)) return false;
  // Only the program's own writes, one by one, show whether that has closed.
  const bool has_left = deliver();
  discard();
  return !has_left;
}

bool HeldOutput::take_late(int descriptor, std::string_view bytes) {
  if (late_until_ == Instant{} || descriptor > STDERR_FILENO) return false;
  return BootClock::now() < std::exchange(late_until_, {}) &&
         courier::carry(descriptor, bytes).size() < bytes.size();
}

void HeldOutput::on_line_used(int descriptor) {
  if (descriptor > STDERR_FILENO) lines_.insert(descriptor);
}

bool HeldOutput::may_be_in_engine() {
  if (lines_.empty()) return false;
  std::erase_if(lines_, [](int line) { return !is_terminal(line); });
  const Duration left = time_to_alarm();
  return !lines_.empty() && (is_postponed(SIGALRM) || (left > 0s && left < kLatestTimedFlush) ||
                             rewind::deferred_alarm() < BootClock::now() + kLatestTimedFlush);
}

void HeldOutput::discard() {
  bytes_.clear();
  pieces_.clear();
  since_ = kNever;
}

Instant HeldOutput::due() const {
  return since_ == kNever ? kNever : std::min(since_ + kLongestHold, last_wait_ + kLongestWithoutWait);
}

void HeldOutput::flush() {
  if (bytes_.size() <= PIPE_BUF && !pieces_.empty()) pieces_ = {0};
  if (!deliver() && !planted(Bug::forget_lost_output)) has_unheard_loss_ = true;
  discard();
}

bool HeldOutput::deliver() {
  if (would_block() && !is_for_opened_device()) {
    if (had_room_) late_until_ = BootClock::now() + kLatestFlush;
    if (bytes_.empty()) return true;
    // Otherwise it is left to the courier only at a paused screen, which a file would have been ahead of.
    return write_fully(descriptor_, courier::carry(descriptor_, bytes_)) &&
           !(is_told_to_stop() && courier::are_any_at_work());
  }
  for (size_t piece = 0; piece < pieces_.size(); ++piece) {
    const size_t end = piece + 1 < pieces_.size() ? pieces_[piece + 1] : bytes_.size();
    if (!write_fully(descriptor_, std::string_view(bytes_).substr(0, end).substr(pieces_[piece])))
      return false;
  }
  return true;
}

}  // namespace larch::gtm

#include "gtm/library/runs/held_output.h"

#include <unistd.h>

#include <climits>
#include <utility>

#include "base/check.h"
#include "base/planted.h"
#include "gtm/library/host.h"
#include "gtm/library/runs/courier.h"

namespace larch::gtm {
namespace {

// A transaction may queue for long in an overload, which is just when it meets conflicts.
constexpr Duration kLongestHold = 60s;
constexpr Duration kLongestWithoutWait = 2s;
constexpr Duration kLatestFlush = 1s;

}  // namespace

bool HeldOutput::join_run(int descriptor, std::string_view bytes) {
  LARCH_CHECK(since_ == kNever && !has_courier_);
  if (planted(Bug::rewind_passes_output)) return false;
  if (bytes_.empty()) {
    descriptor_ = descriptor;
    room_ = courier::are_any_at_work() ? 0 : room_in_link(descriptor);
  }
  if (descriptor != descriptor_ || bytes.empty() || bytes_.size() + bytes.size() > room_) return false;
  bytes_ += bytes;
  return true;
}

bool HeldOutput::take(int descriptor, std::string_view bytes) {
  if (bytes_.size() + bytes.size() > PIPE_BUF || has_courier_) return false;
  if (bytes_.empty()) {
    if (!can_hold_output(descriptor) || courier::are_any_at_work()) return false;
    descriptor_ = descriptor;
    begin_hold();
    had_room_ = true;
  }
  if (descriptor == descriptor_) bytes_ += bytes;
  return descriptor == descriptor_;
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

void HeldOutput::before_commit() {
  if (!has_courier_ && !bytes_.empty() && !is_for_opened_device())
    has_courier_ = courier::hire(descriptor_, bytes_);
}

bool HeldOutput::take_late(int descriptor, std::string_view bytes) {
  if (late_until_ == Instant{} || descriptor > STDERR_FILENO) return false;
  if (BootClock::now() >= std::exchange(late_until_, {}) || !courier::hire(descriptor, bytes)) return false;
  courier::release();
  return true;
}

void HeldOutput::discard() {
  if (std::exchange(has_courier_, false)) courier::dismiss();
  bytes_.clear();
  since_ = kNever;
}

Instant HeldOutput::due() const {
  return since_ == kNever ? kNever : std::min(since_ + kLongestHold, last_wait_ + kLongestWithoutWait);
}

// If the reader has gone, the engine's next write fails too.
void HeldOutput::flush() {
  if (would_block()) {
    before_commit();
    if (had_room_) late_until_ = BootClock::now() + kLatestFlush;
  }
  if (std::exchange(has_courier_, false)) bytes_ = courier::release();
  write_fully(descriptor_, bytes_);
  discard();
}

}  // namespace larch::gtm

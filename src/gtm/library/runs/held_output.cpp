#include "gtm/library/runs/held_output.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <utility>

#include "gtm/library/engine/signals.h"
#include "gtm/library/runs/courier.h"

namespace larch::gtm {
namespace {

// A transaction may queue for long in an overload, which is just when it meets conflicts.
constexpr Duration kLongestHold = 60s;
constexpr Duration kLongestWithoutWait = 2s;
constexpr Duration kLatestFlush = 1s;

bool has_room(int descriptor, int milliseconds) {
  pollfd wish{.fd = descriptor, .events = POLLOUT};
  return ::poll(&wish, 1, milliseconds) == 1 && wish.revents == POLLOUT;
}

bool is_full(int descriptor) {
  pollfd wish{.fd = descriptor, .events = POLLOUT};
  return ::poll(&wish, 1, 0) == 0;
}

// A file that the program has opened may be its log, which must be written before the commit. One that only
// stands for a terminal needs room, so that the write can't fail later.
bool can_wait(int descriptor) {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) return false;
  if (S_ISREG(status.st_mode))
    return descriptor <= STDERR_FILENO &&
           ::fallocate(descriptor, FALLOC_FL_KEEP_SIZE, status.st_size, PIPE_BUF) == 0;
  return (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode) || ::isatty(descriptor) == 1) &&
         has_room(descriptor, 0);
}

}  // namespace

bool HeldOutput::take(int descriptor, std::string_view bytes) {
  if (bytes_.size() + bytes.size() > PIPE_BUF || has_courier_) return false;
  if (bytes_.empty()) {
    if (!can_wait(descriptor) || courier::are_any_at_work()) return false;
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
  return bytes_.empty() ? ::isatty(STDOUT_FILENO) == 1 && is_full(STDOUT_FILENO) : is_full(descriptor_);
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
  constexpr int kMilliseconds = 100;
  if (would_block()) {
    before_commit();
    if (had_room_) late_until_ = BootClock::now() + kLatestFlush;
  }
  if (std::exchange(has_courier_, false)) bytes_ = courier::release();
  for (std::string_view rest = bytes_; !rest.empty();) {
    if (const ssize_t count = ::write(descriptor_, rest.data(), rest.size()); count > 0) {
      rest.remove_prefix(count);
    } else if ((errno != EINTR && errno != EAGAIN) || is_told_to_stop()) {
      break;
    } else {
      has_room(descriptor_, kMilliseconds);
    }
  }
  discard();
}

}  // namespace larch::gtm

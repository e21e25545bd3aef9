#include "wire/flow/piece_window.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace larch::wire {
namespace {

constexpr Duration kBearableQueue = 20ms;
// A busy host delays some acknowledgements, but only a queue delays all for this long.
constexpr Duration kLateFor = 200ms;
constexpr size_t kMarksInWindow = 4;
// On a fast link the receiver sets the pace, and that varies so much that a queue which is bearable now may
// take several times as long a moment later. So beyond this, the window grows only to fill the link itself.
constexpr size_t kLargestQueue = 1 << 20;
// The path may have changed during a pause.
constexpr Duration kPause = 1s;
constexpr size_t kLargestAfterPause = 256 << 10;

size_t scaled(size_t bytes, Duration wanted, Duration found) {
  return static_cast<size_t>(static_cast<double>(bytes) * seconds_in(wanted) / seconds_in(found));
}

}  // namespace

bool PieceWindow::on_sent(Instant now, size_t bytes, size_t to_follow) {
  if (now > std::exchange(last_sent_, now) + kPause && marks_.empty()) {
    size_ = std::min(size_, kLargestAfterPause);
    on_the_way_ = unmarked_ = 0;
    late_since_ = kNever;
  }
  on_the_way_ += bytes;
  unmarked_ += bytes;
  // An acknowledgement costs a packet, which a message that fits the window easily should not.
  if (unmarked_ < size_ / kMarksInWindow || on_the_way_ + to_follow < size_ / 2) return false;
  marks_.push_back({now, std::exchange(unmarked_, 0), on_the_way_});
  return true;
}

size_t PieceWindow::on_acknowledged(Instant now) {
  if (marks_.empty()) return 0;
  const Mark mark = marks_.front();
  marks_.pop_front();
  LARCH_CHECK(on_the_way_ >= mark.bytes + unmarked_);
  on_the_way_ -= mark.bytes;
  adjust(now, std::max<Duration>(now - mark.sent, 1us), mark.on_the_way);
  // Nothing else would open a window that has shrunk below what no mark covers.
  if (marks_.empty()) size_ = std::max(size_, unmarked_ + 1);
  return mark.bytes;
}

void PieceWindow::adjust(Instant now, Duration trip, size_t on_the_way) {
  least_trip_ = std::min(least_trip_, trip);
  const Duration bearable = least_trip_ + std::max(kBearableQueue, least_trip_ / 2);
  if (trip <= bearable) {
    late_since_ = kNever;
    const size_t useful = std::max(2 * scaled(on_the_way, least_trip_, trip), kLargestQueue);
    size_ = std::max(size_, std::min({2 * on_the_way, scaled(on_the_way, bearable, trip), useful, most_}));
    return;
  }
  least_late_trip_ = late_since_ == kNever ? trip : std::min(least_late_trip_, trip);
  late_since_ = std::min(late_since_, now);
  if (now < late_since_ + kLateFor) return;
  late_since_ = kNever;
  // So few bytes can't be the cause. The way has grown longer, or others fill its queue.
  if (size_ == least_) least_trip_ = least_late_trip_;
  size_ = std::max(least_, scaled(std::min(size_, on_the_way), bearable, least_late_trip_));
}

}  // namespace larch::wire

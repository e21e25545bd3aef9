#include "wire/flow/allowance.h"

#include <utility>

#include "base/check.h"

namespace larch::wire {
namespace {

// The longest round trip that a link may have. Any less, and an allowance could not grow to fill such a link.
constexpr Duration kRecent = 500ms;
constexpr size_t kMarksInLeast = 4;

}  // namespace

void RecentBytes::add(Instant now, size_t bytes) {
  deliveries_.emplace_back(now, bytes);
  total_ += bytes;
}

void RecentBytes::forget_old(Instant now) {
  for (; !deliveries_.empty() && deliveries_.front().first + kRecent < now; deliveries_.pop_front())
    total_ -= deliveries_.front().second;
}

bool Allowance::on_sent(size_t bytes) {
  on_the_way_ += bytes;
  unmarked_ += bytes;
  if (unmarked_ < least_ / kMarksInLeast) return false;
  marks_.push_back(std::exchange(unmarked_, 0));
  return true;
}

bool Allowance::on_acknowledged(Instant now) {
  if (marks_.empty()) return false;
  LARCH_CHECK(on_the_way_ >= marks_.front() + unmarked_);
  on_the_way_ -= marks_.front();
  delivered_.add(now, marks_.front());
  marks_.pop_front();
  return true;
}

}  // namespace larch::wire

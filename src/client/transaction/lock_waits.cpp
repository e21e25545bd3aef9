#include "client/transaction/lock_waits.h"

#include <algorithm>

namespace larch::client {
namespace {

constexpr size_t kMostTriesThatWait = 4;
constexpr auto kHarmlessWaits = 2s;  // In all. Till then it may as well try on.

}  // namespace

void LockWaits::shorten(Lock& lock) {
  if (waits_.empty() || !lock.timeout || *lock.timeout <= 0ms) return;
  const auto wait = waits_.find({lock.mode, lock.names});
  if (wait == waits_.end()) return;
  const auto counted = std::min(*lock.timeout, wait->second.uncounted);
  *lock.timeout -= counted;
  wait->second.uncounted -= counted;
}

void LockWaits::on_answer(const Lock& shortened, Status status) {
  if (status == Status::ok && !waits_.empty()) waits_.erase({shortened.mode, shortened.names});
  const auto timeout = shortened.timeout.value_or(0ms);
  if (status != Status::lock_timeout || timeout == 0ms) return;
  waits_[{shortened.mode, shortened.names}].total += timeout;
  in_all_ += timeout;
  has_waited_ = true;
}

void LockWaits::next_try() {
  has_last_try_waited_ = std::exchange(has_waited_, false);
  if (has_last_try_waited_) ++tries_that_waited_;
  for (auto& [lock, wait] : waits_) wait.uncounted = wait.total;
}

bool LockWaits::is_hopeless() const {
  return has_waited_ && tries_that_waited_ + 1 >= kMostTriesThatWait && in_all_ >= kHarmlessWaits;
}

}  // namespace larch::client

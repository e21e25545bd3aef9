#include "gtm/library/transactions/early_locks.h"

#include <algorithm>
#include <utility>

namespace larch::gtm {
namespace {

constexpr Duration kPatience = 2s;

}  // namespace

// A wait with names that the program has not asked for could close a cycle that it would never have made.
Result EarlyLocks::lock(const std::vector<Key>& names, const LockWait& wait) {
  const bool may_wait = !held_.empty() && !wait.has_timed_out();
  Result result = process_.lock(names, LockMode::exclusive, may_wait ? LockWait{[] { return true; }} : wait);
  if (may_wait && !result.ok()) {
    give_back();
    result = process_.lock(names, LockMode::exclusive, wait);
  }
  for (const Key& name : names) {
    if (result.ok() && this_try_.size() < kMaxLockNames) this_try_.insert(name);
  }
  return result;
}

// A name that changes with each try, such as a new record's, would only get in other transactions' way.
void EarlyLocks::on_restart() {
  give_back();
  wanted_.clear();
  std::ranges::set_intersection(this_try_, last_try_, std::back_inserter(wanted_));
  last_try_ = std::exchange(this_try_, {});
}

bool EarlyLocks::take_if_free() {
  if (wanted_.empty()) return true;
  if (process_.lock(wanted_, LockMode::exclusive, LockWait{[] { return true; }}).ok()) held_ = wanted_;
  return !held_.empty();
}

void EarlyLocks::take() {
  const LockWait wait{[last = BootClock::now() + kPatience] { return BootClock::now() >= last; }};
  if (!wanted_.empty() && process_.lock(wanted_, LockMode::exclusive, wait).ok()) held_ = wanted_;
}

void EarlyLocks::give_back() {
  if (!held_.empty() && !process_.is_exiting()) process_.give_back(std::exchange(held_, {}));
}

void EarlyLocks::end() {
  give_back();
  this_try_.clear();
  last_try_.clear();
  wanted_.clear();
}

}  // namespace larch::gtm

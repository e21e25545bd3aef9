#include "gtm/library/transactions/unseen_locks.h"

#include <utility>

#include "gtm/library/guards/interrupts.h"

namespace larch::gtm {
namespace {

constexpr Duration kLongestWait = 5s;
constexpr size_t kMostNames = 16384;  // That leaves the program some of the locks that a session may have.

}  // namespace

Result UnseenLocks::lock(const std::vector<Key>& names, const LockWait& wait) {
  const bool may_wait = !held_.empty() && !wait.has_timed_out();
  Result result = process_.lock(names, LockMode::exclusive,
                                may_wait ? LockWait{[] { return true; }, wait.must_yield} : wait);
  // A program may also wait by asking again and again.
  if (!result.ok() && !held_.empty() && (may_wait || !refused_.insert(names.front()).second)) give_back();
  if (may_wait && !result.ok()) result = process_.lock(names, LockMode::exclusive, wait);
  return result;
}

std::vector<Key> UnseenLocks::keep_until_commit(std::vector<Key> names) {
  std::erase_if(names,
                [this](const Key& name) { return held_.size() < kMostNames && held_.insert(name).second; });
  return names;
}

void UnseenLocks::before_wait() {
  if (held_.empty() || first_wait_ != kNever) return before_waiting_again();
  first_wait_ = BootClock::now();
  break_wait_in(kLongestWait + 50ms);
}

void UnseenLocks::before_waiting_again() {
  if (BootClock::now() - kLongestWait >= first_wait_) give_back();
}

void UnseenLocks::give_back() {
  first_wait_ = kNever;
  if (held_.empty() || process_.is_exiting()) return;
  const std::set<Key> names = std::exchange(held_, {});
  for (const Key& name : names) {
    if (given_back_.size() < kMaxLockNames) given_back_.insert(name);
  }
  process_.give_back({names.begin(), names.end()});
}

void UnseenLocks::end_try() {
  give_back();
  given_back_.clear();
  refused_.clear();
}

}  // namespace larch::gtm

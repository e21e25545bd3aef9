#include "gtm/library/transactions/unseen_locks.h"

#include <algorithm>
#include <utility>

#include "gtm/library/guards/interrupts.h"

namespace larch::gtm {
namespace {

constexpr Duration kPatience = 2s;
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
  for (const Key& name : names) unlocked_.insert(cover_of(name));
  if (unlocked_.size() > kMostNames) cover_with_ancestors();
  if (depth_ == kMaxSubscripts)
    std::erase_if(names, [this](const Key& name) { return held_.insert(name).second; });
  return names;
}

Key UnseenLocks::cover_of(const Key& name) const {
  return {std::string(ancestor_or_self(name.bytes, depth_))};
}

void UnseenLocks::cover_with_ancestors() {
  give_back();
  while (unlocked_.size() > kMostNames && depth_ > 0) {
    --depth_;
    for (const Key& name : std::exchange(unlocked_, {})) unlocked_.insert(cover_of(name));
  }
}

// Whoever has held them meanwhile has finished. If it wrote what this try read, the commit will conflict.
bool UnseenLocks::retake_for_commit(bool can_restart) {
  if (std::ranges::includes(held_, unlocked_)) return true;
  std::vector<Key> lacking;
  std::ranges::set_difference(unlocked_, held_, std::back_inserter(lacking));
  if (take(lacking, BootClock::now()).ok()) return true;
  give_back();
  const bool gives_up = can_restart || depth_ < kMaxSubscripts;
  Result result =
      take({unlocked_.begin(), unlocked_.end()}, gives_up ? BootClock::now() + kPatience : kNever);
  // Somebody may always hold a name below one of those, so a restart might not help.
  if (result.status == Status::lock_timeout && depth_ < kMaxSubscripts) {
    give_back();
    throw Error(Status::limit,
                "a transaction that has unlocked over 16,384 names needs their ancestors to be free");
  }
  if (result.status == Status::lock_timeout || result.status == Status::cancelled) return false;
  return or_throw(std::move(result)).ok();
}

Result UnseenLocks::take(const std::vector<Key>& names, Instant deadline) {
  const LockWait wait = LockWait::until(deadline);
  for (auto next = names.begin(); next != names.end();) {
    const auto end = next + std::min<ptrdiff_t>(names.end() - next, kMaxLockNames);
    Result result = process_.lock({next, end}, LockMode::exclusive, wait);
    if (!result.ok()) return result;
    process_.pass_on_warning();
    held_.insert(std::exchange(next, end), end);
  }
  return {};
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
  process_.give_back({names.begin(), names.end()});
}

void UnseenLocks::end_try() {
  give_back();
  unlocked_.clear();
  refused_.clear();
  depth_ = kMaxSubscripts;
}

}  // namespace larch::gtm

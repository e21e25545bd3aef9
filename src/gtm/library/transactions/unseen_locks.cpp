#include "gtm/library/transactions/unseen_locks.h"

#include <algorithm>
#include <utility>

#include "base/planted.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/guards/interrupts.h"
#include "gtm/library/host.h"

namespace larch::gtm {
namespace {

constexpr Duration kLongestWait = 5s;
// A program that locks in the opposite order may wait as long, so it is below FileMan's timeout of 3 s.
constexpr Duration kLongestLockWait = 2s;
// So long can a wait put off joining the line.
constexpr Duration kBriefLockWait = 250ms;
constexpr Duration kLongestPause = 16ms;
constexpr size_t kMostKept = 16384;  // That leaves the program some of the locks that a session may have.
constexpr size_t kMostAtCommit = 19'000;  // With the program's own. The library holds a few more.

}  // namespace

// The last to join a ring of waits fails. This is in none, so no program fails for a name that only we need.
Result UnseenLocks::ask_outside_line(const std::vector<Key>& names, const LockWait& wait) {
  for (Duration pause = 1ms;; pause = std::min(2 * pause, kLongestPause)) {
    Result result = process_.lock({names}, {[] { return true; }, wait.must_yield});
    if (result.status != Status::lock_timeout || wait.has_timed_out() || wait.must_yield()) return result;
    sleep_for(pause);
    run_postponed_handlers();
  }
}

Result UnseenLocks::lock(const std::vector<Key>& names, const LockWait& wait, bool may_lose,
                         const std::function<void()>& before_giving_back) {
  if (held_.empty()) return process_.lock({names}, wait);
  // A program may also wait by asking again and again.
  const Instant began = std::min(first_refusal_, BootClock::now());
  const Instant joins_line = BootClock::now() + kBriefLockWait;
  const bool will_join = may_lose && !wait.has_timed_out() && wait.deadline > joins_line;
  const Instant end = std::min(began + kLongestLockWait, will_join ? joins_line : kNever);
  const LockWait first{.has_timed_out = [&] { return wait.has_timed_out() || BootClock::now() >= end; },
                       .must_yield = wait.must_yield,
                       .deadline = std::min(wait.deadline, end),
                       .ends_at_deadlock = true};
  Result result = may_lose ? ask_outside_line(names, first) : process_.lock({names}, first);
  if (result.status != Status::lock_timeout && result.status != Status::deadlock) return result;
  first_refusal_ = began;
  if (result.status != Status::deadlock && BootClock::now() < end) return result;
  before_giving_back();
  give_back();
  return process_.lock({names}, wait);
}

std::vector<Key> UnseenLocks::keep_until_commit(std::vector<Key> names) {
  std::erase_if(names, [this](const Key& name) {
    if (held_.contains(name)) return false;
    if (held_.size() >= kMostKept) {
      note_given_back(name);
      return false;
    }
    given_back_.erase(name);
    return held_.insert(name).second;
  });
  make_room(0);
  return names;
}

void UnseenLocks::note_given_back(const Key& name) {
  for (Key above = name; above.depth() > 0;) {
    if (given_back_.contains(above = above.parent())) return;
  }
  given_back_.insert(name);
}

// The deepest names make way for their parents.
void UnseenLocks::make_room(size_t program_holds) {
  while (!given_back_.empty() && program_holds + held_.size() + given_back_.size() > kMostAtCommit) {
    const size_t deepest = std::ranges::max(given_back_, {}, &Key::depth).depth();
    if (deepest == 0) return;
    needs_ancestors_ = true;
    for (const Key& name : std::exchange(given_back_, {}))
      given_back_.insert(name.depth() == deepest ? name.parent() : name);
  }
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
  first_wait_ = first_refusal_ = kNever;
  if (held_.empty() || process_.is_exiting()) return;
  const std::vector<Key> names(held_.begin(), held_.end());
  given_back_.merge(std::exchange(held_, {}));
  process_.give_back(names);
}

bool UnseenLocks::take_back(size_t program_holds) {
  if (given_back_.empty() || planted(Bug::commit_past_next_holder)) return true;
  std::erase_if(given_back_, [this](const Key& name) { return held_.contains(name); });
  make_room(program_holds);
  const LockWait wait = LockWait::until(BootClock::now() + kLongestLockWait);
  while (!given_back_.empty()) {
    const auto end =
        std::next(given_back_.begin(), std::min<ptrdiff_t>(std::ssize(given_back_), kMaxLockNames));
    const std::vector<Key> names(given_back_.begin(), end);
    const bool may_close_ring = program_holds + held_.size() > 0;
    Result grant = may_close_ring ? ask_outside_line(names, wait) : process_.lock({names}, wait);
    if (grant.status == Status::lock_timeout) return false;
    or_throw(std::move(grant));
    for (const Key& name : names) held_.insert(given_back_.extract(name));
  }
  return true;
}

void UnseenLocks::end_try() {
  give_back();
  given_back_.clear();
  needs_ancestors_ = false;
}

}  // namespace larch::gtm

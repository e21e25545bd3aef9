#include "gtm/library/transactions/single_file.h"

#include <utility>

namespace larch::gtm {
namespace {

constexpr Duration kPatience = 30s;  // The one in front may be waiting for a user's lock.
// Or for one of this process's. No program made that cycle, so it must end before the usual timeouts do.
constexpr Duration kPatienceWithLocks = 2s;

std::vector<Key> its_lock() { return {Key::of("%LarchSingleFile")}; }

}  // namespace

void SingleFile::join_if_wanted(bool has_other_locks) {
  if (!std::exchange(is_wanted_, false) || has_lock_ || process_.foresees_refusal(Lock{its_lock()})) return;
  const Duration patience = has_other_locks ? kPatienceWithLocks : kPatience;
  const LockWait wait{[last = BootClock::now() + patience] { return BootClock::now() >= last; },
                      [this] { return process_.interpreter().event() != 0; }};
  has_lock_ = process_.lock(its_lock(), LockMode::exclusive, wait).ok();
  if (has_lock_) process_.pass_on_warning();
}

void SingleFile::leave() {
  is_wanted_ = false;
  if (std::exchange(has_lock_, false) && !process_.is_exiting()) process_.give_back(its_lock());
}

}  // namespace larch::gtm

#include "gtm/library/transactions/single_file.h"

#include <utility>

namespace larch::gtm {
namespace {

// The one in front may be waiting for a user, or for a lock that this process took before its TSTART.
constexpr Duration kPatience = 30s;

std::vector<Key> its_lock() { return {Key::of("%LarchSingleFile")}; }

}  // namespace

void SingleFile::join_if_wanted() {
  if (!std::exchange(is_wanted_, false) || has_lock_ || process_.foresees_refusal(Lock{its_lock()})) return;
  const LockWait wait{[last = BootClock::now() + kPatience] { return BootClock::now() >= last; },
                      [this] { return process_.interpreter().event() != 0; }};
  has_lock_ = process_.lock(its_lock(), LockMode::exclusive, wait).ok();
  if (has_lock_) process_.pass_on_warning();
}

void SingleFile::leave() {
  is_wanted_ = false;
  if (std::exchange(has_lock_, false) && !process_.is_exiting()) process_.give_back(its_lock());
}

}  // namespace larch::gtm

#include "gtm/library/runs/lock_waits.h"

#include "base/planted.h"
#include "gtm/library/locks/lock_commands.h"

namespace larch::gtm {
namespace {

constexpr Duration kLatestRepeat = 10s;

}  // namespace

std::optional<Result> LockWaits::wait(const std::vector<Key>& names, const LockWait& wait) {
  const bool is_known = next_ && next_->names == names && BootClock::now() < next_->until;
  std::optional<Next> known = std::exchange(next_, {});
  if (!is_known || lock_time_left() <= 0s) known.reset();
  const bool wants_berth = known && known->what == For::berth;
  Result result = process_.lock({.names = names, .is_berth = {wants_berth}}, wait);
  if (wants_berth && grants_berth(result)) {
    berth_ = names.front();
    is_berth_new_ = true;
    if (make_lock_again()) return std::nullopt;
    return this->wait(names, wait);
  }
  // A call that has failed may never have been sent.
  result.ok() ? on_granted() : give_back();
  if (known && result.status == Status::lock_timeout)
    next_ = {std::move(known->names), known->what, BootClock::now() + kLatestRepeat};
  return result;
}

void LockWaits::give_back() {
  if (!berth_.empty() && !planted(Bug::keep_berth)) process_.give_back_berth(berth_);
  berth_ = {};
}

}  // namespace larch::gtm

#include "storage/pins.h"

#include <algorithm>

namespace larch::storage {

void Pins::add(Pin& pin, state::Grip grip) {
  const std::lock_guard lock(mutex_);
  pins_.push_back(&pin);
  if (grip == state::Grip::whole_scan) whole_scans_.push_back(&pin);
}

void Pins::remove(Pin& pin) {
  const std::lock_guard lock(mutex_);
  std::erase(pins_, &pin);
  std::erase(whole_scans_, &pin);
}

bool Pins::is_spared(const Pin* pin) const {
  return pin == pins_.back() ||
         (!whole_scans_.empty() && (pin == whole_scans_.front() || pin == whole_scans_.back()));
}

void Pins::revoke_oldest_while(absl::FunctionRef<bool()> too_much, Spare spare) {
  while (too_much()) {
    const std::lock_guard lock(mutex_);
    const auto oldest = std::ranges::find_if_not(
        pins_, [&](const Pin* pin) { return spare == Spare::some && is_spared(pin); });
    if (oldest == pins_.end()) return;
    (*oldest)->revoke();
    std::erase(whole_scans_, *oldest);
    pins_.erase(oldest);
    ++revoked_;
  }
}

}  // namespace larch::storage

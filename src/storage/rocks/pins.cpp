#include "storage/rocks/pins.h"

#include <algorithm>

namespace larch::storage {

void Pins::add(Pin& pin, state::Grip grip) {
  if (grip == state::Grip::feed) return;  // Flushes wait for it, so it holds on to little.
  const MutexLock lock(mutex_);
  pins_.push_back(&pin);
  if (grip == state::Grip::whole_scan) whole_scans_.push_back(&pin);
}

void Pins::remove(Pin& pin) {
  const MutexLock lock(mutex_);
  forget(&pin);
}

void Pins::forget(Pin* pin) {
  for (std::vector<Pin*>* list : {&pins_, &whole_scans_, &old_scans_}) std::erase(*list, pin);
}

void Pins::revoke(Pin* pin) {
  pin->revoke();
  forget(pin);
  ++revoked_;
}

bool Pins::is_spared(const Pin* pin) const {
  return pin == pins_.back() ||
         (!whole_scans_.empty() && (pin == whole_scans_.front() || pin == whole_scans_.back()));
}

void Pins::revoke_oldest_while(absl::FunctionRef<bool()> too_much, Spare spare) {
  while (too_much()) {
    const MutexLock lock(mutex_);
    const auto oldest = std::ranges::find_if_not(pins_, [&](const Pin* pin) {
      mutex_.assume_held();
      return spare == Spare::some && is_spared(pin);
    });
    if (oldest == pins_.end()) return;
    revoke(*oldest);
  }
}

void Pins::revoke_idle_scans_while(absl::FunctionRef<bool()> too_much) {
  while (too_much()) {
    const MutexLock lock(mutex_);
    const auto idle = std::ranges::find_if_not(old_scans_, &Pin::has_been_read);
    if (idle == old_scans_.end()) break;
    revoke(*idle);
  }
  const MutexLock lock(mutex_);
  old_scans_ = whole_scans_;
}

}  // namespace larch::storage

#include "storage/pins.h"

namespace larch::storage {

void Pins::add(Pin& pin) {
  const std::lock_guard lock(mutex_);
  pins_.push_back(&pin);
}

void Pins::remove(Pin& pin) {
  const std::lock_guard lock(mutex_);
  std::erase(pins_, &pin);
}

void Pins::revoke_oldest_while(absl::FunctionRef<bool()> too_much) {
  while (too_much()) {
    const std::lock_guard lock(mutex_);
    if (pins_.size() < 2) return;
    pins_.front()->revoke();
    pins_.erase(pins_.begin());
    ++revoked_;
  }
}

}  // namespace larch::storage

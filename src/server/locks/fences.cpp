#include "server/locks/fences.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"

namespace larch::server {

std::optional<Fence> Fences::reserve() {
  const Fence fence = std::max(last_applied_, last_reserved_) +
                      (planted(Bug::fence_too_low) ? 0 : waits_ + unapplied_locks_.size()) + 1;
  if (fence > last_applied_ + state::kFencesSkippedEachTerm) return std::nullopt;
  return last_reserved_ = fence;
}

void Fences::on_logged(InputNumber input, const Command& command) {
  LARCH_CHECK(unapplied_locks_.empty() || unapplied_locks_.back() < input);
  unapplied_locks_.insert(unapplied_locks_.end(), std::min(grants_in(command), 2 * kMaxLockNames), input);
}

void Fences::on_applied(InputNumber last_applied, const state::Outcome& outcome) {
  while (!unapplied_locks_.empty() && unapplied_locks_.front() <= last_applied) unapplied_locks_.pop_front();
  last_applied_ = outcome.last_fence;
  waits_ = outcome.counts.waits;
}

}  // namespace larch::server

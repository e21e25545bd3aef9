#include "base/threads/crowding.h"

#include <algorithm>

namespace larch {
namespace {

constexpr Duration kSlowYield = 100us;
// Slow yields may take one part in this many of a thread's time, and that much at once.
constexpr int kLossShare = 10;
constexpr Duration kMostLostAtOnce = 8ms;
constexpr int kRestGrowth = 4;
constexpr int kLargestRestScale = 32;

}  // namespace

void Crowding::note_yield(Instant began, Instant ended) {
  if (ended - began < kSlowYield) return;
  const Duration loss = std::min(ended - began, kMostLostAtOnce);
  gain_ -= loss;
  losses_repaid_ = std::max(losses_repaid_, began) + kLossShare * loss;
  if (losses_repaid_ <= ended + kLossShare * kMostLostAtOnce) return;
  if (gain_ >= 0s) rest_scale_ = 1;
  rest_end_ = ended + rest_scale_ * (losses_repaid_ - ended);
  rest_scale_ = std::min(kRestGrowth * rest_scale_, kLargestRestScale);
  gain_ = {};
}

}  // namespace larch

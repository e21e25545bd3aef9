#include "state/locks/patience.h"

#include <algorithm>
#include <utility>

namespace larch::state {
namespace {

constexpr ClusterTime kSlack = 125ms;
// One very long lock says little about the next, so it takes several rounds to believe in such.
constexpr ClusterTime kBelievedAtOnce = 15s;
constexpr int kMostGrowthInRound = 4;
constexpr ClusterTime kShortestRest = 250ms;
constexpr ClusterTime kLongestRest = 32s;
constexpr ClusterTime kLongestChain = 8s;

}  // namespace

void Patience::see(const Sight& sight) {
  const Sight before = std::exchange(last_, sight);
  // A lock that outlasted a try may have needed a call which that stopped. To count that time would make each
  // try longer than the last, for ever.
  if (sight.oldest != before.oldest)
    longest_in_round_ = std::max(longest_in_round_, before.now - std::max(before.oldest, sight.relented));
  if (sight.oldest > round_began_) end_round();
  if (sight.earlier_waits != before.earlier_waits) advanced_ = sight.now;
  if (before.earlier_waits && !sight.earlier_waits) {
    round_began_ = sight.now;
    rounds_to_watch_ = 2;  // Only the second has locks that are seen from end to end.
    rest_ = std::clamp(2 * rest_, kShortestRest, kLongestRest);
    rests_until_ = sight.now + rest_;
  }
}

void Patience::end_round() {
  const ClusterTime most = std::max(kBelievedAtOnce, kMostGrowthInRound * usual_);
  usual_ = std::clamp(std::exchange(longest_in_round_, {}), usual_, most);
  round_began_ = last_.now;
  if (rounds_to_watch_ > 0) --rounds_to_watch_;
}

bool Patience::should_insist(std::optional<ClusterTime> deadline) const {
  // The youngest lock will probably last as long as the oldest has.
  const ClusterTime age = last_.now - last_.oldest;
  return rounds_to_watch_ == 0 && last_.now >= rests_until_ && age <= usual_ + kSlack &&
         (!deadline || last_.now + age < *deadline);
}

// Young locks alone show no progress, since holders may pass it again and again. The earlier waits run out.
bool Patience::should_relent() const {
  const ClusterTime limit = 2 * (usual_ + kSlack);
  // A holder may go hand over hand through a list's names, or do so for ever. So only a few tries wait
  // longer.
  const ClusterTime for_chains = 4 * rest_ <= kLongestChain ? 4 * rest_ : ClusterTime{};
  return last_.now - last_.oldest >= limit || last_.now - advanced_ >= limit + for_chains;
}

}  // namespace larch::state

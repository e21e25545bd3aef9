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
constexpr ClusterTime kShortestChain = 1s;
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
  if (before.earlier_waits && !sight.earlier_waits) end_try(before);
  // Some chains never end, and a longer try would then stop others for nothing.
  if (sight.chain_has_ended) {
    watched_chain_.reset();
    for_chains_ = std::max(kShortestChain, 2 * for_chains_);
    tries_longer_ = true;
  }
}

void Patience::end_try(const Sight& last_in_it) {
  round_began_ = last_.now;
  rounds_to_watch_ = 2;  // Only the second has locks that are seen from end to end.
  rest_ = std::clamp(2 * rest_, kShortestRest, kLongestRest);
  rests_until_ = last_.now + rest_;
  tries_longer_ = false;
  const bool locks_were_young = last_in_it.now - last_in_it.oldest < longest_lock();
  if (locks_were_young && last_in_it.its_holder && !watched_chain_ && for_chains_ < kLongestChain)
    watched_chain_ = {last_in_it.its_holder, last_in_it.now};
}

ClusterTime Patience::longest_lock() const { return 2 * (usual_ + kSlack); }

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
  const ClusterTime without_progress = longest_lock() + (tries_longer_ ? for_chains_ : ClusterTime{});
  return last_.now - last_.oldest >= longest_lock() || last_.now - advanced_ >= without_progress;
}

}  // namespace larch::state

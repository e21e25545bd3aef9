#include "consensus/members/epoch.h"

#include <algorithm>

#include "consensus/members/old_forcing.h"

namespace larch::consensus {

std::optional<Epoch> Epochs::first_beyond(const Epochs& other) const {
  for (const Epoch& epoch : all) {
    const bool is_too_old = !other.all.empty() && epoch.number < other.all.front().number;
    if (is_too_old || std::ranges::count(other.all, epoch) > 0) continue;
    return epoch.number > 1 && epoch == all.front() ? Epoch{} : epoch;
  }
  return std::nullopt;
}

Epoch& Epochs::begin(Epoch::Cause cause, Index follows, Term term, std::chrono::sys_seconds time) {
  all.push_back({current().number + 1, cause, follows, term, time.time_since_epoch()});
  if (all.size() > kMost) all.erase(all.begin());
  return all.back();
}

// A restore makes another cluster, which no server with the lost entries can join.
bool Epochs::may_have_lost(Term earlier, Term later) const {
  return was_forced(earlier, later) || has_between(Epoch::Cause::promotion, earlier, later);
}

bool Epochs::has_between(Epoch::Cause cause, Term earlier, Term later) const {
  return std::ranges::any_of(all, [&](const Epoch& epoch) {
    return epoch.cause == cause && earlier < epoch.term && epoch.term <= later;
  });
}

bool Epochs::was_forced(Term earlier, Term later) const {
  Term before_the_list = later;
  if (!all.empty())
    before_the_list = std::min(later, all.front().follows_term ? all.front().follows_term : all.front().term);
  return was_forced_between(earlier, before_the_list) ||
         has_between(Epoch::Cause::forced_election, earlier, later);
}

}  // namespace larch::consensus

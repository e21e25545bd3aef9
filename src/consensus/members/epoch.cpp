#include "consensus/members/epoch.h"

#include <algorithm>

#include "consensus/members/old_forcing.h"

namespace larch::consensus {

void Epochs::begin(Epoch::Cause cause, Index follows, Term term, std::chrono::sys_seconds time) {
  all.push_back({current().number + 1, cause, follows, term, time.time_since_epoch()});
  if (all.size() > kMost) all.erase(all.begin());
}

// A restore makes another cluster, which no server with the lost entries can join.
bool Epochs::may_have_lost(Term earlier, Term later) const {
  const Term before_the_list = all.empty() ? later : std::min(later, all.front().term);
  return was_forced_between(earlier, before_the_list) || std::ranges::any_of(all, [&](const Epoch& epoch) {
           return epoch.cause != Epoch::Cause::restore && earlier < epoch.term && epoch.term <= later;
         });
}

}  // namespace larch::consensus

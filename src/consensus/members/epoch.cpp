#include "consensus/members/epoch.h"

#include <algorithm>
#include <array>

#include "consensus/members/old_forcing.h"

namespace larch::consensus {

std::string_view name_of(Epoch::Cause cause) {
  constexpr std::array kCauses = {"restore", "forced election", "promotion"};
  return kCauses.at(static_cast<size_t>(cause));
}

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
  return may_have_forced_out({UINT64_MAX}, earlier, later) ||
         std::ranges::any_of(all, [&](const Epoch& epoch) {
           return epoch.cause == Epoch::Cause::promotion && earlier < epoch.term && epoch.term <= later;
         });
}

bool Epochs::may_have_forced_out(Index index, Term term, Term later) const {
  Term before_the_list = later;
  if (!all.empty())
    before_the_list = std::min(later, all.front().follows_term ? all.front().follows_term : all.front().term);
  return was_forced_between(term, before_the_list) || std::ranges::any_of(all, [&](const Epoch& epoch) {
           return epoch.cause == Epoch::Cause::forced_election && term < epoch.term && epoch.term <= later &&
                  (index > epoch.follows || term > epoch.follows_term);
         });
}

}  // namespace larch::consensus

#include "server/transactions/overlaps.h"

#include <algorithm>
#include <utility>

namespace larch::server {
namespace {

bool is_made_by(const Commit& commit, const Update& foreseen) {
  return std::ranges::any_of(commit.updates, [&wanted = std::get<Set>(foreseen)](const Update& update) {
    const auto* set = std::get_if<Set>(&update);
    return set != nullptr && set->key == wanted.key && set->value == wanted.value;
  });
}

}  // namespace

std::vector<Update> Overlaps::begin(SessionId session, std::vector<Span> firm,
                                    const std::vector<SessionId>& ahead) {
  std::vector<Update> updates;
  for (const SessionId other : ahead) {
    Turn& earlier = turns_.at(other);
    earlier.behind.push_back(session);
    std::ranges::copy(earlier.foreseen.value(), std::back_inserter(updates));
  }
  turns_[session] = {std::move(firm), ahead};
  return updates;
}

std::optional<std::vector<Update>> Overlaps::foresee(const std::vector<Forecast>& forecasts,
                                                     const std::vector<Update>& ahead) {
  std::vector<Update> updates;
  for (const Forecast& forecast : forecasts) {
    const auto last = std::find_if(ahead.rbegin(), ahead.rend(),
                                   [&](const Update& each) { return key_of(each) == forecast.key; });
    auto value = last != ahead.rend() ? forecast.applied_to(std::get<Set>(*last).value) : std::nullopt;
    if (!value) return std::nullopt;
    updates.emplace_back(Set{forecast.key, *std::move(value)});
  }
  return updates;
}

bool Overlaps::on_foreseen(SessionId session, std::vector<Update> updates) {
  const auto turn = turns_.find(session);
  if (turn == turns_.end() || turn->second.foreseen) return false;
  turn->second.foreseen = std::move(updates);
  return true;
}

void Overlaps::on_logged(SessionId session, const Commit& commit) {
  const auto found = turns_.find(session);
  if (found == turns_.end() || found->second.behind.empty()) return;
  Turn& turn = found->second;
  turn.has_come_true = std::ranges::all_of(turn.foreseen.value(),
                                           [&](const Update& update) { return is_made_by(commit, update); });
}

void Overlaps::end(SessionId session) {
  const auto ended = turns_.extract(session);
  if (!ended) return;
  const Turn& turn = ended.mapped();
  for (const SessionId earlier : turn.ahead) std::erase(turns_.at(earlier).behind, session);
  for (const SessionId later : turn.behind) {
    std::erase(turns_.at(later).ahead, session);
    if (!turn.has_come_true && !turn.foreseen.value().empty()) mislead(turns_.at(later));
  }
}

// Whoever began on such a turn's forecast would fail too, and so on for ever.
void Overlaps::mislead(Turn& turn) {
  for (std::vector<Turn*> turns{&turn}; !turns.empty();) {
    Turn& next = *turns.back();
    turns.pop_back();
    if (std::exchange(next.is_misled, true)) continue;
    for (const SessionId later : next.behind) turns.push_back(&turns_.at(later));
  }
}

void Overlaps::doubt_all() {
  for (auto& [session, turn] : turns_) turn.is_misled = true;
}

bool Overlaps::may_overlap(SessionId holder, const std::vector<Span>& reads) const {
  const Turn& turn = turns_.at(holder);
  return turn.foreseen && !turn.is_misled &&
         std::ranges::none_of(turn.firm, [&](const Span& write) { return overlaps_any(reads, write); });
}

const std::vector<SessionId>& Overlaps::still_ahead_of(SessionId session) const {
  static const std::vector<SessionId> kNone;
  const auto turn = turns_.find(session);
  return turn == turns_.end() ? kNone : turn->second.ahead;
}

}  // namespace larch::server

#include "state/frozen/locks/hold_sieve.h"

#include <algorithm>

#include "state/frozen/locks/lock_index.h"

namespace larch::state::old {
namespace {

constexpr size_t kLongSieveSearch = 8;
constexpr size_t kMostRemembered = 4096;

std::string first_descendant(std::string_view name) { return std::string(name) + '\0'; }
std::string past_subtree(std::string_view name) { return Span::subtree({std::string(name)}).end; }

}  // namespace

struct HoldSieve::Search {
  const LockIndex& index;
  LockMode held;
  std::string_view name;
  Sift sift;
  Skip skip;
  Hold* found = nullptr;
  bool any_counts = false;
  size_t steps = 0;

  // Says whether the search is over. `barren` is as from Sift.
  bool offer(Hold& hold, std::optional<std::string_view>& barren) {
    ++steps;
    ++index.steps();
    barren = sift(hold);
    if (barren) return false;
    any_counts = true;
    if (!skip(hold)) found = &hold;
    return found != nullptr;
  }
  bool offer(Hold& hold) {
    std::optional<std::string_view> barren;
    return offer(hold, barren);
  }
  bool offer_descendants_of(const ByModeAndName<Hold>& of_session) {
    const auto& holds = of_session[held];
    for (auto at = holds.lower_bound(first_descendant(name));
         at != holds.end() && at->first.starts_with(name);) {
      std::optional<std::string_view> barren;
      if (offer(*at->second.place_by_age->hold, barren)) return true;
      if (barren && barren->size() <= name.size()) break;
      at = barren ? holds.lower_bound(past_subtree(*barren)) : std::next(at);
    }
    return false;
  }
  std::optional<SessionId> recall(const Memory& memory) const {
    const auto known = memory[held].find(name);
    return known == memory[held].end() ? std::nullopt : std::optional(known->second);
  }
  Hold* conclude(Memory& memory) const {
    if (steps < kLongSieveSearch || (found == nullptr && any_counts)) return found;
    if (memory.size() >= kMostRemembered) memory = {};
    memory[held][std::string(name)] = found != nullptr ? found->place_by_age->session : SessionId{};
    return found;
  }
};

Hold* HoldSieve::find_at(const LockIndex& index, LockMode held, std::string_view name, Sift sift, Skip skip) {
  const auto holders = index.holders()[held].find(name);
  if (holders == index.holders()[held].end()) return nullptr;
  Search search{index, held, name, sift, skip};
  if (const std::optional<SessionId> last = search.recall(at_)) {
    const auto hold = holders->second.find(*last);
    if (!*last || (hold != holders->second.end() && search.offer(*hold->second))) return search.found;
  }
  for (const auto& [session, hold] : holders->second) {
    if (search.offer(*hold)) break;
  }
  return search.conclude(at_);
}

Hold* HoldSieve::find_below(const LockIndex& index, LockMode held, std::string_view name, Sift sift,
                            Skip skip) {
  Search search{index, held, name, sift, skip};
  if (const std::optional<SessionId> last = search.recall(below_)) {
    if (!*last || search.offer_descendants_of(index.holds_of(*last))) return search.found;
  }
  // Whichever list is shorter is walked: the holds below the name, or the sessions.
  const bool stopped =
      any_below(index.holders()[held], name, [&](const std::string& below, const auto& holders) {
        return below.size() > name.size() && std::ranges::any_of(holders, [&](const auto& holder) {
                 return search.offer(*holder.second) || search.steps > index.holds().size();
               });
      });
  if (stopped && search.found == nullptr) {
    for (const auto& [session, holds] : index.holds()) {
      ++search.steps;
      if (search.offer_descendants_of(holds)) break;
    }
  }
  return search.conclude(below_);
}

Hold* HoldSieve::find_overlapping(const LockIndex& index, LockMode held, std::string_view name, Sift sift,
                                  Skip skip) {
  for (size_t end = name.find('\0'); end != std::string_view::npos; end = name.find('\0', end + 1)) {
    if (Hold* hold = find_at(index, held, name.substr(0, end + 1), sift, skip)) return hold;
  }
  return find_below(index, held, name, sift, skip);
}

void HoldSieve::on_counting(LockMode held, std::string_view name) {
  if (at_.size() + below_.size() == 0) return;
  at_[held].erase(std::string(name));
  for (size_t end = name.find('\0'); end + 1 < name.size(); end = name.find('\0', end + 1))
    below_[held].erase(std::string(name.substr(0, end + 1)));
}

void HoldSieve::forget_all() { at_ = below_ = {}; }

}  // namespace larch::state::old

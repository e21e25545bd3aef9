#include "state/merges/kill_set.h"

#include <iterator>

namespace larch::state {
namespace {

Update update_of(const std::pair<const std::string, bool>& kill) {
  return kill.second ? Update(Kill{{kill.first}}) : Zkill{{kill.first}};
}

}  // namespace

KillSet::Kills::const_iterator KillSet::first_ending_after(std::string_view position) const {
  const auto after = kills_.upper_bound(absl::string_view(position.data(), position.size()));
  if (after == kills_.begin()) return after;
  const auto& [key, is_of_subtree] = *std::prev(after);
  return (is_of_subtree ? position.starts_with(key) : position == key) ? std::prev(after) : after;
}

void KillSet::add(const Update& removal) {
  const std::string& key = key_of(removal).bytes;
  auto next = first_ending_after(key);
  if (next != kills_.end() && next->first <= key && next->second) return;
  const bool is_of_subtree = std::holds_alternative<Kill>(removal);
  while (is_of_subtree && next != kills_.end() && next->first.starts_with(key)) next = kills_.erase(next);
  kills_.try_emplace(next, key, is_of_subtree);
  memory_ += sizeof(Kills::value_type) + key.size();
}

Span KillSet::reach() const { return {kills_.begin()->first, span_of(update_of(*kills_.rbegin())).end}; }

std::optional<Span> KillSet::around(std::string_view key) const {
  const auto kill = first_ending_after(key);
  if (kill == kills_.end() || kill->first > key) return std::nullopt;
  return span_of(update_of(*kill));
}

std::vector<Update> KillSet::within(const Span& span, size_t most) const {
  std::vector<Update> found;
  if (span.empty()) return found;
  for (auto kill = first_ending_after(span.begin);
       kill != kills_.end() && kill->first < span.end && found.size() < most; ++kill)
    found.push_back(update_of(*kill));
  return found;
}

}  // namespace larch::state

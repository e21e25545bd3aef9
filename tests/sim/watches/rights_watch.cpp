#include "sim/watches/rights_watch.h"

#include <algorithm>

#include "sim/describe.h"

namespace larch::sim {

void RightsWatch::on_committed(const state::Input& input) {
  if (const auto* change = std::get_if<state::SetRights>(std::get_if<state::Note>(&input.what))) {
    ++changes_;
    given_[change->certificate].push_back({Rights::parse(change->rights)});
  }
  const auto* request = std::get_if<wire::Request>(&input.what);
  if (request != nullptr && request->number && !input.attachment && input.rights_changes < changes_)
    timeline_.tally("deposits that were kept under old rights");
}

bool RightsWatch::limits(const std::string& agent) const {
  const auto found = given_.find(agent);
  return found != given_.end() && found->second.back().rights;
}

bool RightsWatch::hides(const std::string& agent, const Span& span, Time time) const {
  if (!limits(agent)) return false;
  const Given& last = given_.at(agent).back();
  return last.told < time && last.rights->readable_parts(span) != std::vector{span};
}

void RightsWatch::on_yes(const std::string& agent, const std::string& rights) {
  const auto found = given_.find(agent);
  if (found == given_.end() || text_of(found->second.back().rights) != rights) return;
  Time& told = found->second.back().told;
  told = std::min(told, timeline_.now());
}

void RightsWatch::check_denied(const Diary& diary, const Command& command) const {
  timeline_.tally("writes denied");
  const auto forbids = [&](const Given& each) { return each.rights && each.rights->refusal_of(command); };
  for (const auto& [agent, given] : given_) {
    if (diary.agents.contains(agent) && std::ranges::any_of(given, forbids)) return;
  }
  timeline_.fail("{} of session #{} was denied without cause", describe(command), diary.number);
}

void RightsWatch::check_applied(const Diary& diary, RequestNumber number, const Command& command) const {
  const auto forbids = [&](const std::string& agent) {
    const auto found = given_.find(agent);
    if (found == given_.end()) return false;
    const Given& last = found->second.back();
    return last.rights && last.told < diary.first_sent.at(number) && last.rights->refusal_of(command);
  };
  if (!diary.agents.empty() && std::ranges::all_of(diary.agents, forbids))
    timeline_.fail("{} of session #{} applied without the right", describe(command), diary.number);
}

}  // namespace larch::sim

#include "server/leader/merge_driver.h"

#include <algorithm>
#include <utility>

namespace larch::server {
namespace {

// A write that meets a step of a merge waits for it, so few should.
constexpr int kPauseFactorBesideWrites = 5;
// The steps may be at the very end of the first.
constexpr size_t kStretchesNeeded = 2;
constexpr Duration kLongScouting = 20ms;

}  // namespace

void MergeDriver::on_applied(Instant now, const state::Outcome& outcome) {
  std::map<std::string, Way> before = std::exchange(ways_, {});
  for (const auto& [name, unread] : outcome.fronts) {
    const auto known = before.find(name);
    const bool goes_on = known != before.end() && known->second.unread.end == unread.end &&
                         known->second.unread.begin <= unread.begin;
    Way& way = ways_[name] = goes_on ? std::move(known->second) : Way{};
    if (goes_on && way.unread != unread) way.is_new = false;
    way.unread = unread;
    while (!way.scouted.empty() && way.scouted.front().end <= unread.begin) way.scouted.pop_front();
    send_scout(name, way);
  }
  hurried_ = outcome.merges_hurried;
  needs_commit_steps_ = outcome.needs_commit_steps;
  for (; !unapplied_.empty() && proposer_.has_applied(unapplied_.front()); unapplied_.pop_front())
    next_step_ = now + pause_;
}

void MergeDriver::on_scouted(Scouting::OfSteps&& scouted, Duration took) {
  const auto found = ways_.find(scouted.front.name);
  if (found == ways_.end()) return;
  Way& way = found->second;
  way.scout_is_out = false;
  if (scouted.front.unread == Span{way.frontier(), way.unread.end})
    way.scouted.push_back({std::move(scouted.reached), took > kLongScouting});
  send_scout(found->first, way);
}

void MergeDriver::send_scout(const std::string& name, Way& way) {
  if (way.scout_is_out || way.has(kStretchesNeeded + 1)) return;
  way.scout_is_out = true;
  scout_({{name, {way.frontier(), way.unread.end}}});
}

size_t MergeDriver::most_in_flight() const {
  size_t most = hurried_ ? Scouting::kSteps : 1;
  for (const auto& [name, way] : ways_) {
    if (!way.is_new && !way.has(kStretchesNeeded)) return 0;
    if (std::ranges::any_of(way.scouted, &Stretch::is_rough)) most = 1;
  }
  return most;
}

Instant MergeDriver::poll(Instant now, bool may_step) {
  if (needs_commit_steps_ && proposer_.first_entry_applied() && proposer_.has_applied(last_commit_step_))
    last_commit_step_ = proposer_.add(now, {{}, state::CommitStep{}});
  if (ways_.empty() || !may_step || !proposer_.first_entry_applied() || unapplied_.size() >= most_in_flight())
    return kNever;
  if (!hurried_ && now < next_step_) return next_step_;
  const InputNumber previous = std::exchange(last_step_, proposer_.add(now, {{}, state::MergeStep{}}));
  unapplied_.push_back(last_step_);
  const bool others_write = last_step_ != previous + 1;
  pause_ = options_.merge_pause * (others_write ? kPauseFactorBesideWrites : 1);
  return hurried_ ? now : kNever;
}

}  // namespace larch::server

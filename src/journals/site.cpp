#include "journals/site.h"

#include <fmt/core.h>

#include <algorithm>

#include "admin/times.h"

namespace larch::journals {
namespace {

constexpr size_t kTransactionsBetweenLooks = 4096;
// A site writes its journals out each second, unless it is set otherwise.
constexpr Duration kLongestWaitForShares = 1min;
// An update may be dated a little before one that came ahead of it in another region.
constexpr Time kSlackOfDates{1};

}  // namespace

Site::Site(Regions regions, Names left_out) : regions_(std::move(regions)), order_(std::move(left_out)) {
  for (const auto& [database, region] : regions_) {
    try {
      order_.add_triggers_of(database);
    } catch (const std::runtime_error&) {
      continue;  // The site may be writing those blocks. Any trigger may then fire.
    }
  }
}

std::optional<Transaction> Site::next() {
  const bool looks_at_all = until_next_look_ == 0;
  if (looks_at_all) idle_.clear();
  until_next_look_ = looks_at_all ? kTransactionsBetweenLooks : until_next_look_ - 1;
  heads_.clear();
  for (auto& [database, region] : regions_) {
    if (std::ranges::count(idle_, &region) > 0) continue;
    if (const Share* share = region.peek()) {
      heads_.emplace_back(&region, share);
    } else {
      idle_.push_back(&region);
    }
  }
  // A site that replicates has its tokens in the order of commits.
  std::ranges::sort(heads_, {},
                    [](const Head& head) { return std::pair(head.second->time, head.second->token); });
  for (const Head& head : heads_) {
    if (std::optional<Transaction> whole = take_whole(head)) return whole;
  }
  until_next_look_ = 0;
  if (!looks_at_all) return next();
  if (!heads_.empty()) note_wait_for(*heads_.front().second);
  return std::nullopt;
}

std::optional<Transaction> Site::take_whole(const Head& first) {
  const Share& lead = *first.second;
  const auto belongs = [&](const Head& head) {
    return head == first ||
           (lead.regions > 1 && head.second->regions > 1 && head.second->token == lead.token);
  };
  if (std::ranges::count_if(heads_, belongs) < lead.regions) return std::nullopt;
  if (lead.regions > 1) waiting_since_ = kNever;
  const Time time = lead.time;
  std::vector<Head> parties;
  std::ranges::copy_if(heads_, std::back_inserter(parties), belongs);
  std::vector<Part> parts;
  for (const Head& party : parties) {
    if (regions_.size() > 1) remember(*party.first, *party.second);
    Share share = party.first->take();
    std::ranges::move(share.parts, std::back_inserter(parts));
  }
  if (parties.size() > 1) std::ranges::stable_sort(parts, {}, &Part::rank);
  return Transaction{time, order_.arrange(std::move(parts), time)};
}

RecentSets& Site::recent_of(const Region& region) {
  return recent_.try_emplace(&region, region.latest() + 1s).first->second;
}

void Site::remember(const Region& region, const Share& share) {
  RecentSets& recent = recent_of(region);
  for (const Part& part : share.parts) {
    if (part.only_fires) continue;
    const Update& update = part.update;
    recent.add(update, share.time);
    if (std::holds_alternative<Kill>(update)) kills_.try_emplace({&region, key_of(update)}, share.time);
  }
}

// A journal's kill is of that region's nodes alone, and ours is of the whole subtree. Nothing orders two
// regions' updates, so another's sets in that subtree may have come too early, and must be made again.
Values Site::take_survivors() {
  Values survivors;
  for (const auto& [database, region] : regions_) {
    RecentSets& recent = recent_of(region);
    for (const auto& [kill, time] : kills_) {
      if (kill.first == &region) continue;
      if (!recent.reaches(time - kSlackOfDates)) recent = region.sets_since(time - kSlackOfDates);
      recent.copy(kill.second, survivors);
    }
    recent.forget_older(region.latest());
  }
  kills_.clear();
  return survivors;
}

void Site::note_wait_for(const Share& share) {
  const Instant now = BootClock::now();
  waiting_since_ = std::min(waiting_since_, now);
  if (!idle_.empty() && now - waiting_since_ < kLongestWaitForShares) return;
  throw std::runtime_error(fmt::format(
      "a transaction at {} wrote to {} regions, but is in fewer of these journals. Name every region's. "
      "If you have, a process may have died in that commit",
      admin::format_time(share.time), share.regions));
}

const Region* Site::find(bool (Region::*test)() const, bool answer) const {
  for (const auto& [database, region] : regions_) {
    if ((region.*test)() == answer) return &region;
  }
  return nullptr;
}

}  // namespace larch::journals

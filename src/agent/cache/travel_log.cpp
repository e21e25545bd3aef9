#include "agent/cache/travel_log.h"

#include <algorithm>

#include "base/check.h"

namespace larch::agent {
namespace {

constexpr size_t kMostActions = 4096;
constexpr size_t kMostPositions = 256;
constexpr Duration kPauseBetweenActions = 500ms;
constexpr size_t kFewestStops = 4;  // A view of a chart has fewer, and pointers serve it.
// Pieces of a dictionary that lie so near come as one stop, or what is held would fall into fragments.
constexpr size_t kWidestGap = 32 << 10;
constexpr size_t kLargestStop = 128 << 10;

}  // namespace

bool TravelLog::has_paused(Instant now, SessionId session) const {
  const auto action = actions_.find(session);
  return action != actions_.end() && now > action->second.noted_at + kPauseBetweenActions;
}

void TravelLog::on_first_read(Instant now, SessionId session, cache::Position position) {
  if (actions_.size() == kMostActions && !actions_.contains(session)) actions_.clear();
  Action& action = actions_[session];
  action.noted_at = now;
  if (action.positions.size() < kMostPositions) action.positions.emplace_back(position.key, position.reverse);
}

void TravelLog::on_miss(Instant now, SessionId session, cache::Position position, const Key& record) {
  on_first_read(now, session, position);
  std::vector<Key>& missed = actions_[session].missed;
  if (!record.empty() && missed.size() < fill::kMaxStops && std::ranges::count(missed, record) == 0)
    missed.push_back(record);
}

std::optional<fill::Itinerary> TravelLog::finish(SessionId session) {
  auto action = actions_.extract(session);
  if (!action || action.mapped().missed.empty()) return std::nullopt;
  std::vector<Holdings::Iterator> read;
  for (const auto& [key, reverse] : action.mapped().positions) {
    if (const auto held = holdings_.ranges().find({key, reverse}); held != holdings_.ranges().end())
      read.push_back(held);
  }
  std::ranges::sort(read, {}, [](Holdings::Iterator held) -> const std::string& { return held->first; });
  read.erase(std::unique(read.begin(), read.end()), read.end());

  fill::Itinerary itinerary{std::move(action.mapped().missed)};
  for (size_t at = 0; at < read.size(); ++at) {
    if (at > 0 && join(itinerary.stops.back(), read[at - 1], read[at])) continue;
    const cache::Range& range = *read[at]->second.range;
    itinerary.stops.push_back({range.span(), static_cast<uint32_t>(range.packed().size()),
                               read[at]->second.wide,
                               static_cast<uint32_t>(policy_.place_of(range.span().begin).depth)});
  }
  while (!itinerary.stops.empty() && !itinerary.is_sound()) itinerary.stops.pop_back();
  if (itinerary.stops.size() < kFewestStops) return std::nullopt;
  return itinerary;
}

bool TravelLog::join(fill::Stop& stop, Holdings::Iterator last, Holdings::Iterator next) const {
  LARCH_CHECK(stop.span.end == last->second.range->span().end && stop.span.end <= next->first);
  size_t bytes = 0;
  while (last != next) {
    const auto before = last++;
    if (!before->second.wide || !last->second.wide || before->second.range->span().end != last->first ||
        before->second.place.file != last->second.place.file || bytes > kWidestGap)
      return false;
    bytes += last->second.range->packed().size();
  }
  if (stop.bytes + bytes > kLargestStop) return false;
  stop.span.end = next->second.range->span().end;
  stop.bytes += bytes;
  return true;
}

}  // namespace larch::agent

#include "server/reads/itineraries.h"

#include <xxhash.h>

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "server/rights/reading.h"

namespace larch::server {
namespace {

constexpr int kMostWorth = 16;

uint64_t hash_of_record(const Key& record) { return XXH3_64bits(record.bytes.data(), record.bytes.size()); }

bool any_overlaps(const std::vector<fill::Stop>& stops, const Span& span) {
  const auto first = std::ranges::partition_point(
      stops, [&](const fill::Stop& stop) { return stop.span.end <= span.begin; });
  return first != stops.end() && first->span.overlaps(span);
}

}  // namespace

void Itineraries::add(fill::Itinerary itinerary) {
  if (!itinerary.is_sound()) return;
  const auto stops = std::make_shared<const std::vector<fill::Stop>>(std::move(itinerary.stops));
  const std::lock_guard lock(mutex_);
  for (const Key& missed : itinerary.missed) {
    const uint64_t record = hash_of_record(missed);
    Slot& slot = slots_[record % slots_.size()];
    if (slot.record != record) {
      if (--slot.worth > 0) continue;
      slot = {record};
    }
    if (slot.latest.front() == stops) continue;
    std::shift_right(slot.latest.begin(), slot.latest.end(), 1);
    slot.latest.front() = stops;
    slot.worth = std::min(slot.worth + 1, kMostWorth);
  }
}

std::vector<fill::Stop> Itineraries::after(const Key& missed, const RightsPtr& rights) {
  if (rights && !rights->may_read(missed)) return {};  // The stops would show where its pointers lead.
  const uint64_t record = hash_of_record(missed);
  std::unique_lock lock(mutex_);
  Slot& slot = slots_[record % slots_.size()];
  if (slot.record != record) return {};
  slot.worth = std::min(slot.worth + 1, kMostWorth);
  const auto latest = slot.latest;
  lock.unlock();

  std::vector<fill::Stop> agreed;
  for (const Stops& stops : latest) {
    if (!stops) break;
    LARCH_CHECK(stops->size() <= fill::kMaxStops);
    for (const fill::Stop& stop : *stops) {
      const auto agrees = [&](const Stops& other) {
        return other && other != stops && any_overlaps(*other, stop.span);
      };
      const auto covers = [&](const fill::Stop& other) {
        return other.span.begin <= stop.span.begin && stop.span.end <= other.span.end;
      };
      if (agreed.size() < fill::kMaxStops && std::ranges::any_of(latest, agrees) &&
          std::ranges::none_of(agreed, covers) &&
          (is_readable(rights, stop.span) || planted(Bug::foretell_past_rights)))
        agreed.push_back(stop);
    }
  }
  return agreed;
}

}  // namespace larch::server

#include "server/transactions/busy_counters.h"

#include <algorithm>

#include "base/check.h"

namespace larch::server {
namespace {

// A claim that meets another scores one, and any other loses one. So a counter is busy if half do.
constexpr int kBusyScore = 3;
constexpr int kHighestScore = 8;
constexpr Duration kMemoryOfCounter = 1s;
constexpr Duration kMemoryOfClaim = 500ms;
constexpr Duration kMemoryOfRefusal = 4ms;

}  // namespace

void BusyCounters::on_claimed(Instant now, std::string_view counter, bool has_rivals) {
  const uint32_t hash = wire::hash_of_counter(counter);
  wanted_until(hash) = now + kMemoryOfClaim;
  auto found = std::ranges::find(counters_, hash, &Counter::hash);
  if (found == counters_.end()) {
    if (!has_rivals) return;
    if (counters_.size() == wire::kMostBusyCounters)
      counters_.erase(std::ranges::min_element(counters_, {}, &Counter::score));
    found = counters_.insert(counters_.end(), {Key{std::string(counter)}, hash});
  }
  found->score = std::min(found->score + (has_rivals ? 1 : -1), kHighestScore);
  found->until = now + kMemoryOfCounter;
  if (found->score <= 0) counters_.erase(found);
  LARCH_CHECK(counters_.size() <= wire::kMostBusyCounters);
}

wire::BusyCounters BusyCounters::list(Instant now, const RightsPtr& rights) {
  std::erase_if(counters_, [now](const Counter& counter) { return now >= counter.until; });
  wire::BusyCounters busy;
  for (const Counter& counter : counters_) {
    if (counter.score < kBusyScore || (rights && !rights->may_write(counter.key))) continue;
    busy.reserve(counters_.size());
    busy.push_back(counter.hash);
  }
  return busy;
}

void BusyCounters::on_refused(Instant now, const Key& culprit, wire::BusyCounters& busy) {
  LARCH_CHECK(busy.size() <= wire::kMostBusyCounters);
  const uint32_t hash = wire::hash_of_counter(culprit.bytes);
  Instant& until = wanted_until(hash);
  if (now < until && std::ranges::count(busy, hash) == 0) {
    if (busy.size() == wire::kMostBusyCounters) busy.pop_back();
    busy.push_back(hash);
  }
  until = std::max(until, now + kMemoryOfRefusal);
}

}  // namespace larch::server

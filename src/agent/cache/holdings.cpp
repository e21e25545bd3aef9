#include "agent/cache/holdings.h"

#include "base/check.h"

namespace larch::agent {

Holdings::Iterator Holdings::find(wire::RangeId id) {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? ranges_.end() : found->second;
}

Holdings::Entry& Holdings::add(std::shared_ptr<const cache::Range> range, const Holding& holding) {
  uint64_t arrival = ++last_arrival_;
  ranges_.for_overlapping(range->span(), [&](Iterator at) {
    arrival = std::min(arrival, at->second.arrival);
    release(at);
  });
  const auto at = ranges_.insert(std::move(range), holding);
  at->second.arrival = arrival;
  at->second.held_before = last_generation_ + 1;
  if (holding.id) by_id_[holding.id] = at;
  return at->second;
}

void Holdings::replace(Iterator at, std::shared_ptr<const cache::Range> range) {
  revoke_copies(at->second);
  at->second.held_before = 0;
  at->second.hits = 0;
  at->second.viewed = false;
  ranges_.replace(at, std::move(range));
}

void Holdings::evict_to_fit(FillPolicy& policy) {
  while (ranges_.bytes() > max_bytes_ || ranges_.size() > kMaxRanges) {
    const auto coldest = ranges_.coldest();
    // Clients' hits on their copies aren't seen here. Those who still want it will now have to ask.
    if (coldest->second.slot) {
      revoke_copies(coldest->second);
      coldest->second.used = true;
    } else {
      if (!coldest->second.was_read && !coldest->second.origin)
        policy.on_loss(coldest->second.place, coldest->second.range->bytes());
      release(coldest);
    }
  }
}

void Holdings::forget(Iterator at) {
  make_stale(at);
  ranges_.erase(at);
}

void Holdings::release(Iterator at) {
  if (at->second.id) release(at->second.id);
  forget(at);
}

void Holdings::make_stale(Iterator at) {
  revoke_copies(at->second);
  at->second.held_before = 0;
  by_id_.erase(std::exchange(at->second.id, {}));
}

void Holdings::make_all_stale() {
  set_lease_end({});
  for (auto at = ranges_.begin(); at != ranges_.end(); ++at) make_stale(at);
  released_.clear();
  as_of_ = {};
}

void Holdings::set_lease_end(Instant end) {
  lease_end_ = end;
  if (table_) table_.set_lease_end(end);
}

void Holdings::advance_to(LogPoint logged) {
  if (logged <= as_of_) return;
  as_of_ = logged;
  if (table_) table_.set_as_of(logged);
}

wire::Copy Holdings::copy(Instant now, Entry& entry) {
  if (!entry.slot) {
    if (free_slots_.empty()) free_slots_.push_back(slots_ever_used_++);
    LARCH_CHECK(slots_ever_used_ <= cache::LeaseTable::kSlots);
    entry.slot = free_slots_.back();
    free_slots_.pop_back();
    table_.set_generation(*entry.slot, ++last_generation_);
  }
  entry.hits = 0;
  entry.range = shared_.share(std::move(entry.range));
  const cache::Range& range = *entry.range;
  return {.slot = *entry.slot,
          .generation = table_.generation(*entry.slot),
          .clock = now.time_since_epoch(),
          .span = range.span(),
          .nodes = {std::string(range.extent() ? "" : range.packed())},
          .shared = range.extent(),
          .held_before = entry.held_before};
}

void Holdings::revoke_copies(Entry& entry) {
  if (!entry.slot) return;
  table_.set_generation(*entry.slot, 0);
  free_slots_.push_back(*entry.slot);
  entry.slot.reset();
}

}  // namespace larch::agent

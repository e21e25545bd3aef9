#include "agent/cache/holdings.h"

#include "base/check.h"

namespace larch::agent {

Holdings::Parts Holdings::parts_of(wire::RangeId id) const {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? Parts() : found->second;
}

void Holdings::add(std::shared_ptr<const cache::Range> range, const Holding& holding) {
  ranges_.for_overlapping(range->span(), [&](Iterator at) { release(at); });
  by_id_[holding.id].push_back(ranges_.insert(std::move(range), holding));
}

void Holdings::replace(Iterator at, std::shared_ptr<const cache::Range> range) {
  revoke_copies(at->second);
  at->second.hits = 0;
  at->second.viewed = false;
  ranges_.replace(at, std::move(range));
}

void Holdings::evict_to_fit() {
  while (ranges_.bytes() > max_bytes_ || ranges_.size() > kMaxRanges) {
    const auto coldest = ranges_.coldest();
    // Clients' hits on their copies aren't seen here. Those who still want it will now have to ask.
    if (coldest->second.slot) {
      revoke_copies(coldest->second);
      coldest->second.used = true;
    } else {
      release(coldest);
    }
  }
}

void Holdings::forget(Iterator at) {
  revoke_copies(at->second);
  if (const auto held = by_id_.find(at->second.id); held != by_id_.end()) {
    held->second.erase(std::ranges::find(held->second, at));
    if (held->second.empty()) by_id_.erase(held);
  }
  ranges_.erase(at);
}

void Holdings::release(Iterator at) {
  const wire::RangeId id = at->second.id;
  forget(at);
  if (id && !by_id_.contains(id)) release(id);
}

void Holdings::make_all_stale() {
  set_lease_end({});
  by_id_.clear();
  for (auto next = ranges_.begin(); next != ranges_.end();) {
    const auto at = next++;
    revoke_copies(at->second);
    at->second.id = {};
    // Each part would take a round trip to revalidate, and one fetches them all.
    if (at->second.cut.ends) forget(at);
  }
  released_.clear();
}

void Holdings::set_lease_end(Instant end) {
  lease_end_ = end;
  if (table_) table_.set_lease_end(end);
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
  return {*entry.slot, table_.generation(*entry.slot), now.time_since_epoch(), entry.range->span(),
          entry.range->nodes()};
}

void Holdings::revoke_copies(Entry& entry) {
  if (!entry.slot) return;
  table_.set_generation(*entry.slot, 0);
  free_slots_.push_back(*entry.slot);
  entry.slot.reset();
}

}  // namespace larch::agent

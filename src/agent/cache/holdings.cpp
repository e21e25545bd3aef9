#include "agent/cache/holdings.h"

#include "base/check.h"
#include "base/planted.h"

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
  at->second.held_before = shelf_.last_generation() + 1;
  const bool is_new = !holding.id || by_id_.emplace(holding.id, at).second;
  LARCH_CHECK(is_new);
  return at->second;
}

void Holdings::replace(Iterator at, std::shared_ptr<const cache::Range> range) {
  LARCH_CHECK(at->second.id && range->span() == at->second.range->span());
  if (!follows() || !planted(Bug::patch_under_copies)) revoke_copies(at->second);
  at->second.held_before = 0;
  at->second.hits = 0;
  at->second.viewed = false;
  ranges_.replace(at, std::move(range));
}

void Holdings::evict_to_fit(FillPolicy& policy) {
  const size_t taken = neighbour_ == nullptr ? 0 : std::min(neighbour_->ranges_.bytes(), max_bytes_ / 2);
  while (ranges_.bytes() > max_bytes_ - taken || ranges_.size() > kMaxRanges) {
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
  at->second.recalled = {};
  by_id_.erase(std::exchange(at->second.id, {}));
}

void Holdings::make_all_stale() {
  if (!follows()) set_lease_end({});
  for (auto at = ranges_.begin(); at != ranges_.end(); ++at) make_stale(at);
  LARCH_CHECK(by_id_.empty());
  released_.clear();
  as_of_ = {};
}

void Holdings::set_lease_end(Instant end) {
  LARCH_CHECK(!follows());
  lease_end_ = end;
  if (shelf_.table()) shelf_.table().set_lease_end(end);
}

void Holdings::advance_to(LogPoint logged) {
  if (logged <= as_of_) return;
  as_of_ = logged;
  if (shelf_.table()) shelf_.table().set_as_of(logged);
}

std::optional<wire::Copy> Holdings::copy(Instant now, Entry& entry) {
  LARCH_CHECK(entry.id && !entry.borrowed);
  if (!entry.slot) entry.slot = shelf_.take_slot();
  if (!entry.slot) return std::nullopt;
  entry.hits = 0;
  entry.range = shelf_.share(std::move(entry.range));
  const cache::Range& range = *entry.range;
  return wire::Copy{.slot = *entry.slot,
                    .generation = shelf_.table().generation(*entry.slot),
                    .clock = now.time_since_epoch(),
                    .span = range.span(),
                    .nodes = {std::string(range.extent() ? "" : range.packed())},
                    .shared = range.extent(),
                    .held_before = entry.held_before,
                    .follows = follows()};
}

void Holdings::revoke_copies(Entry& entry) {
  if (const std::optional<uint32_t> slot = std::exchange(entry.slot, {})) shelf_.revoke(*slot);
}

}  // namespace larch::agent

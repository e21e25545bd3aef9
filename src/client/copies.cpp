#include "client/copies.h"

#include <absl/container/inlined_vector.h>

#include "base/planted.h"
#include "cache/lookup.h"

namespace larch::client {

void Copies::clear() {
  for (Shelf* shelf : {&leased_, &following_}) {
    shelf->last = nullptr;
    shelf->ranges.clear();
  }
}

void Copies::reset(cache::LeaseTable table) {
  clear();
  table_ = std::move(table);
  ++tables_;
  vintage_of_table_ = newest_vintage_;
}

void Copies::set_rights(RightsMark rights) {
  clear();
  rights_ = rights;
}

void Copies::add(Instant now, wire::Copy&& copy) {
  // In a time namespace this process's clock may be behind the agent's, and then the lease can't be judged.
  if (now.time_since_epoch() < copy.clock) reset({});
  if (!table_ || copy.slot >= cache::LeaseTable::kSlots || copy.span.empty()) return;
  Shelf& shelf = copy.follows ? following_ : leased_;
  // Sessions that missed together are each sent the range.
  const auto held = shelf.ranges.find({copy.span.begin});
  if (held != shelf.ranges.end() && held->second.generation == copy.generation) return;

  auto range = copy.shared ? cache::Range::view(std::move(copy.span), table_.room(), *copy.shared)
                           : cache::Range::make(std::move(copy.span), std::move(copy.nodes));
  shelf.last = nullptr;
  const Vintage vintage = vintage_of_table_ + (copy.held_before != 0 ? copy.held_before : copy.generation);
  newest_vintage_ = std::max(newest_vintage_, vintage);
  if (range) shelf.ranges.put(std::move(range), {copy.slot, copy.generation, vintage}, max_bytes_);
}

std::optional<Result> Copies::answer(Instant now, const Read& read, const Floor* floor) {
  std::optional<Result> result;
  Shelf& shelf = floor != nullptr ? following_ : leased_;
  if (shelf.ranges.size() == 0) return result;
  const bool may_answer = floor == nullptr ? is_leased(now)
                                           : now >= trusted_from_ && now < floor->until && table_.follows() &&
                                                 table_.has_reached(floor->least);
  if (may_answer && !answer_nearby(shelf, read, result.emplace())) result = answer_anywhere(shelf, read);
  // The agent gives out a range only once the position covers it.
  if (result && floor != nullptr) result->provenance.floor = result->provenance.as_of;
  return result;
}

Progress Copies::progress(uint32_t table) const {
  if (!table_ || !table_.follows()) return {};
  return {
      .table = table, .asked = table_.asked(), .answered = table_.answered(), .position = table_.position()};
}

// As below, the answer counts only if the range still holds afterwards.
bool Copies::answer_nearby(Shelf& shelf, const Read& read, Result& result) try {
  const cache::Position start{cache::nearby_start(read)};
  if (start.key.empty()) return false;
  if (shelf.last == nullptr || !start.within(shelf.last->range->span())) {
    const auto at = shelf.ranges.find(start);
    if (at == shelf.ranges.end()) return false;
    shelf.last = &at->second;
    shelf.last_place = 0;
  }
  const LogPoint point = as_of(shelf.follows);
  const auto holds = [&] { return table_.generation(shelf.last->slot) == shelf.last->generation; };
  if (!holds() || !cache::look_up_nearby(*shelf.last->range, read, shelf.last_place, result)) return false;
  std::atomic_thread_fence(std::memory_order_acquire);
  if (!holds()) return false;
  shelf.last->used = true;
  ++hits_;
  result.provenance = {.as_of = point,
                       .copy = {tables_, shelf.last->slot, shelf.last->generation, shelf.follows},
                       .rights = rights_,
                       .vintage = shelf.last->vintage};
  return true;
} catch (const std::exception&) {
  return false;
}

std::optional<Result> Copies::answer_anywhere(Shelf& shelf, const Read& read) {
  if (!cache::is_cacheable(read)) return std::nullopt;
  const LogPoint point = as_of(shelf.follows);
  absl::InlinedVector<Stamp, 2> used;
  const auto holds = [this](const Stamp& stamp) { return table_.generation(stamp.slot) == stamp.generation; };
  const auto find = [&](cache::Position position) -> const cache::Range* {
    const auto at = shelf.ranges.find(position);
    if (at == shelf.ranges.end()) return nullptr;
    auto& entry = at->second;
    entry.used = holds(entry);
    used.push_back(entry);
    return entry.used ? entry.range.get() : nullptr;
  };
  // The agent may revoke a range and use its memory again at any moment. So the answer counts only if each
  // range still holds afterwards, and until then the bytes may be anything.
  try {
    auto outcome = cache::look_up(find, read);
    std::atomic_thread_fence(std::memory_order_acquire);
    auto* result = std::get_if<Result>(&outcome);
    if (result == nullptr || !std::ranges::all_of(used, holds)) return std::nullopt;
    ++hits_;
    result->provenance.as_of = point;
    result->provenance.rights = rights_;
    for (const Stamp& stamp : used)
      result->provenance.vintage = std::max(result->provenance.vintage, stamp.vintage);
    const auto is_first = [&](const Stamp& stamp) { return stamp.generation == used.front().generation; };
    if (!used.empty() && std::ranges::all_of(used, is_first))
      result->provenance.copy = {tables_, used.front().slot, used.front().generation, shelf.follows};
    return std::move(*result);
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

LogPoint Copies::restamp(Instant now, const Provenance& provenance) const {
  const CopyId& copy = provenance.copy;
  if (copy == kRestsOnNothing.copy && table_) return std::max(table_.as_of(), table_.position());
  if (!copy || copy.table != tables_ || !table_ || (!copy.follows && !is_leased(now))) return {};
  const LogPoint point = as_of(copy.follows);
  return table_.generation(copy.slot) == copy.generation || planted(Bug::restamp_recalled) ? point
                                                                                           : LogPoint{};
}

}  // namespace larch::client

#include "client/copies.h"

#include <absl/container/inlined_vector.h>

#include "base/planted.h"
#include "cache/lookup.h"

namespace larch::client {

void Copies::reset(cache::LeaseTable table) {
  last_ = nullptr;
  ranges_.clear();
  table_ = std::move(table);
  ++tables_;
  vintage_of_table_ = newest_vintage_;
}

void Copies::set_rights(RightsMark rights) {
  last_ = nullptr;
  ranges_.clear();
  rights_ = rights;
}

void Copies::add(Instant now, wire::Copy&& copy) {
  // In a time namespace this process's clock may be behind the agent's, and then the lease can't be judged.
  if (now.time_since_epoch() < copy.clock) reset({});
  if (!table_ || copy.slot >= cache::LeaseTable::kSlots || copy.span.empty()) return;
  // Sessions that missed together are each sent the range.
  const auto held = ranges_.find({copy.span.begin});
  if (held != ranges_.end() && held->second.generation == copy.generation) return;

  auto range = copy.shared ? cache::Range::view(std::move(copy.span), table_.room(), *copy.shared)
                           : cache::Range::make(std::move(copy.span), std::move(copy.nodes));
  last_ = nullptr;
  const Vintage vintage = vintage_of_table_ + (copy.held_before != 0 ? copy.held_before : copy.generation);
  newest_vintage_ = std::max(newest_vintage_, vintage);
  if (range) ranges_.put(std::move(range), {copy.slot, copy.generation, vintage}, max_bytes_);
}

std::optional<Result> Copies::answer(Instant now, const Read& read) {
  std::optional<Result> result;
  if (!empty() && is_leased(now) && !answer_nearby(read, result.emplace())) result = answer_anywhere(read);
  return result;
}

// As below, the answer counts only if the range still holds afterwards.
bool Copies::answer_nearby(const Read& read, Result& result) try {
  const cache::Position start{cache::nearby_start(read)};
  if (start.key.empty()) return false;
  if (last_ == nullptr || !start.within(last_->range->span())) {
    const auto at = ranges_.find(start);
    if (at == ranges_.end()) return false;
    last_ = &at->second;
    last_place_ = 0;
  }
  const LogPoint as_of = table_.as_of();
  const auto holds = [this] { return table_.generation(last_->slot) == last_->generation; };
  if (!holds() || !cache::look_up_nearby(*last_->range, read, last_place_, result)) return false;
  std::atomic_thread_fence(std::memory_order_acquire);
  if (!holds()) return false;
  last_->used = true;
  ++hits_;
  result.provenance = {.as_of = as_of,
                       .copy = {tables_, last_->slot, last_->generation},
                       .rights = rights_,
                       .vintage = last_->vintage};
  return true;
} catch (const std::exception&) {
  return false;
}

std::optional<Result> Copies::answer_anywhere(const Read& read) {
  if (!cache::is_cacheable(read)) return std::nullopt;
  const LogPoint as_of = table_.as_of();
  absl::InlinedVector<Stamp, 2> used;
  const auto holds = [this](const Stamp& stamp) { return table_.generation(stamp.slot) == stamp.generation; };
  const auto find = [&](cache::Position position) -> const cache::Range* {
    const auto at = ranges_.find(position);
    if (at == ranges_.end()) return nullptr;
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
    result->provenance.as_of = as_of;
    result->provenance.rights = rights_;
    for (const Stamp& stamp : used)
      result->provenance.vintage = std::max(result->provenance.vintage, stamp.vintage);
    const auto is_first = [&](const Stamp& stamp) { return stamp.generation == used.front().generation; };
    if (!used.empty() && std::ranges::all_of(used, is_first))
      result->provenance.copy = {tables_, used.front().slot, used.front().generation};
    return std::move(*result);
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

LogPoint Copies::restamp(Instant now, const Provenance& provenance) const {
  const CopyId& copy = provenance.copy;
  if (copy == kRestsOnNothing.copy && table_) return table_.as_of();
  if (!copy || copy.table != tables_ || !table_ || !is_leased(now)) return {};
  const LogPoint as_of = table_.as_of();
  return table_.generation(copy.slot) == copy.generation || planted(Bug::restamp_recalled) ? as_of
                                                                                           : LogPoint{};
}

}  // namespace larch::client

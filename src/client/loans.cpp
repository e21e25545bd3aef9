#include "client/loans.h"

#include <algorithm>

namespace larch::client {
namespace {

constexpr size_t kMaxBytes = 8 << 20;

}  // namespace

void Loans::add(wire::Copy&& loan, const std::vector<std::span<const Update>>& unanswered) {
  if (loan.span.empty()) return;
  auto range = cache::Range::make(std::move(loan.span), std::move(loan.nodes));
  for (const std::span<const Update> updates : unanswered) {
    for (const Update& update : updates) {
      if (!range || !span_of(update).overlaps(range->span())) continue;
      // The range might include the update already, and only a splice would then do more.
      range = needs_old_value(update) ? nullptr : range->updated(update);
    }
  }
  if (range) ranges_.put(std::move(range), {loan.slot, loan.generation}, kMaxBytes);
}

void Loans::apply(std::span<const Update> updates) {
  if (empty()) return;
  for (const Update& update : updates) {
    ranges_.for_overlapping(span_of(update), [&](auto at) {
      auto patched = at->second.range->updated(update);
      // Each patch copies the range, so one that keeps growing is let go.
      patched && patched->bytes() <= kMaxBytes / 16 ? ranges_.replace(at, std::move(patched))
                                                    : ranges_.erase(at);
    });
  }
}

std::variant<Result, cache::Miss> Loans::answer(const cache::LeaseTable& table, const Read& read,
                                                std::vector<Stamp>& used) {
  const size_t used_before = used.size();
  const auto find = [&](cache::Position position) -> const cache::Range* {
    const auto at = ranges_.find(position);
    if (at == ranges_.end()) return nullptr;
    auto& entry = at->second;
    entry.used = entry.holds(table);
    if (!entry.used) return nullptr;
    if (std::ranges::find(used, static_cast<const Stamp&>(entry)) == used.end()) used.push_back(entry);
    return entry.range.get();
  };
  auto outcome = cache::look_up(find, read);
  if (std::holds_alternative<cache::Miss>(outcome)) used.resize(used_before);
  return outcome;
}

}  // namespace larch::client

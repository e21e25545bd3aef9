#include "client/reads/dated_reads.h"

#include <algorithm>
#include <queue>

#include "base/check.h"

namespace larch::client {
namespace {

constexpr SpanBudget kMostKept{1 << 16, 8 << 20};

// Each key gets the date of its own first read. The entries are in the order of their beginnings.
template <class Entry>
DatedSpans cut_by_dates(const std::vector<const Entry*>& sorted) {
  const auto is_later = [](const Entry* one, const Entry* other) { return one->as_of > other->as_of; };
  std::priority_queue<const Entry*, std::vector<const Entry*>, decltype(is_later)> open(is_later);
  DatedSpans dated;
  std::string_view position;
  for (auto next = sorted.begin(); next != sorted.end() || !open.empty();) {
    if (open.empty()) position = (*next)->span.begin;
    for (; next != sorted.end() && (*next)->span.begin == position; ++next) open.push(*next);
    const Entry& first = *open.top();
    std::string_view end = first.span.end;
    if (next != sorted.end()) end = std::min<std::string_view>(end, (*next)->span.begin);
    LARCH_CHECK(position < end);
    if (dated.spans.empty() || dated.spans.back().end != position || dated.as_of.back() != first.as_of) {
      dated.spans.push_back({std::string(position)});
      dated.as_of.push_back(first.as_of);
    }
    dated.spans.back().end = position = end;
    while (!open.empty() && open.top()->span.end <= position) open.pop();
  }
  return dated;
}

}  // namespace

void DatedReads::add(Span&& span, InputNumber as_of, uint32_t copy) {
  if (span.empty()) return;
  uint16_t& recent = recent_.at(std::hash<std::string>()(span.begin) % recent_.size());
  if (recent < entries_.size()) {
    const Entry& earlier = entries_[recent];
    if (earlier.copy == copy && earlier.as_of <= as_of && earlier.span == span) return;
  }
  recent = static_cast<uint16_t>(entries_.size());
  bytes_ += span.begin.size() + span.end.size();
  entries_.push_back({std::move(span), as_of, copy});
  if (entries_.size() < kMostKept.count && bytes_ < kMostKept.bytes) return;

  DatedSpans fewer = within({kMostKept.count / 4, kMostKept.bytes / 4});
  entries_.clear();
  has_joined_ = true;
  bytes_ = 0;
  for (size_t position = 0; position < fewer.spans.size(); ++position)
    add(std::move(fewer.spans[position]), fewer.as_of[position], 0);
}

void DatedReads::refresh(const std::vector<InputNumber>& now_as_of) {
  for (Entry& entry : entries_) entry.as_of = std::max(entry.as_of, now_as_of.at(entry.copy));
}

DatedSpans DatedReads::within(SpanBudget most) const { return joined(in_order(), most); }

DatedSpans DatedReads::innermost_within(SpanBudget most) const {
  if (has_joined_) return within(most);  // One span may then stand for several.
  std::vector<const Entry*> inner;
  for (const Entry* entry : in_order()) {
    while (!inner.empty() && inner.back()->span.end >= entry->span.end) inner.pop_back();
    inner.push_back(entry);
  }
  return joined(inner, most);
}

std::vector<const DatedReads::Entry*> DatedReads::in_order() const {
  std::vector<const Entry*> sorted;
  sorted.reserve(entries_.size());
  for (const Entry& entry : entries_) sorted.push_back(&entry);
  std::ranges::sort(sorted,
                    [](const Entry* one, const Entry* other) { return one->span.begin < other->span.begin; });
  return sorted;
}

DatedSpans DatedReads::joined(const std::vector<const Entry*>& sorted, SpanBudget most) {
  DatedSpans dated;
  InputNumber last_as_of;
  bool mixes_dates = false;
  for (const Entry* entry : sorted) {
    const int order = dated.spans.empty() ? 1 : entry->span.begin.compare(dated.spans.back().end);
    if (order > 0 || (order == 0 && entry->as_of != last_as_of)) {
      dated.spans.push_back(entry->span);
    } else if (entry->span.end > dated.spans.back().end) {
      dated.spans.back().end = entry->span.end;
    }
    mixes_dates |= order < 0 && entry->as_of != last_as_of;
    last_as_of = entry->as_of;
  }
  if (mixes_dates && dated.spans.size() <= most.count) {
    if (DatedSpans exact = cut_by_dates(sorted); exact.fit(most)) return exact;
  }
  dated.spans = coarsened(std::move(dated.spans), most);

  auto entry = sorted.begin();
  for (const Span& span : dated.spans) {
    LARCH_CHECK(entry != sorted.end() && (*entry)->span.begin >= span.begin);  // Joining loses no read.
    InputNumber& as_of = dated.as_of.emplace_back((*entry)->as_of);
    for (; entry != sorted.end() && (*entry)->span.begin < span.end; ++entry)
      as_of = std::min(as_of, (*entry)->as_of);
  }
  return dated;
}

}  // namespace larch::client

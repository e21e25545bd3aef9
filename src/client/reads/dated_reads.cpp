#include "client/reads/dated_reads.h"

#include <algorithm>
#include <queue>

namespace larch::client {
namespace {

constexpr SpanBudget kMostKept{1 << 16, 8 << 20};

// Each key gets the date of its own first read. The entries are in the order of their beginnings.
template <class Entry>
DatedSpans cut_by_dates(const std::vector<Entry>& sorted) {
  const auto is_later = [](const Entry* one, const Entry* other) { return one->as_of > other->as_of; };
  std::priority_queue<const Entry*, std::vector<const Entry*>, decltype(is_later)> open(is_later);
  DatedSpans dated;
  std::string_view position;
  for (auto next = sorted.begin(); next != sorted.end() || !open.empty();) {
    if (open.empty()) position = next->begin;
    for (; next != sorted.end() && next->begin == position; ++next) open.push(&*next);
    const Entry& first = *open.top();
    std::string_view end = first.end;
    if (next != sorted.end()) end = std::min<std::string_view>(end, next->begin);
    if (dated.spans.empty() || dated.spans.back().end != position || dated.as_of.back() != first.as_of) {
      dated.spans.push_back({std::string(position)});
      dated.as_of.push_back(first.as_of);
    }
    dated.spans.back().end = position = end;
    while (!open.empty() && open.top()->end <= position) open.pop();
  }
  return dated;
}

}  // namespace

void DatedReads::add(Span&& span, InputNumber as_of, uint32_t copy) {
  if (span.empty()) return;
  uint16_t& recent = recent_.at(std::hash<std::string>()(span.begin) % recent_.size());
  if (recent < entries_.size()) {
    const Entry& earlier = entries_[recent];
    if (earlier.copy == copy && earlier.as_of <= as_of && begin_of(earlier) == span.begin &&
        end_of(earlier) == span.end)
      return;
  }
  recent = static_cast<uint16_t>(entries_.size());
  entries_.push_back({as_of, copy, static_cast<uint32_t>(bounds_.size()),
                      static_cast<uint32_t>(span.begin.size()), static_cast<uint32_t>(span.end.size())});
  bounds_.append(span.begin).append(span.end);
  if (entries_.size() < kMostKept.count && bounds_.size() < kMostKept.bytes) return;

  DatedSpans fewer = within({kMostKept.count / 4, kMostKept.bytes / 4});
  entries_.clear();
  has_joined_ = true;
  bounds_.clear();
  for (size_t position = 0; position < fewer.spans.size(); ++position)
    add(std::move(fewer.spans[position]), fewer.as_of[position], 0);
}

void DatedReads::refresh(const std::vector<InputNumber>& now_as_of) {
  for (Entry& entry : entries_) entry.as_of = std::max(entry.as_of, now_as_of.at(entry.copy));
}

DatedSpans DatedReads::within(SpanBudget most) const { return joined(in_order(), most); }

DatedSpans DatedReads::innermost_within(SpanBudget most) const {
  if (has_joined_) return within(most);  // One span may then stand for several.
  std::vector<View> inner;
  for (const View& entry : in_order()) {
    while (!inner.empty() && inner.back().end >= entry.end) inner.pop_back();
    inner.push_back(entry);
  }
  return joined(inner, most);
}

std::vector<DatedReads::View> DatedReads::in_order() const {
  std::vector<View> sorted;
  sorted.reserve(entries_.size());
  for (const Entry& entry : entries_) sorted.push_back({begin_of(entry), end_of(entry), entry.as_of});
  std::ranges::sort(sorted, {}, &View::begin);
  return sorted;
}

DatedSpans DatedReads::joined(const std::vector<View>& sorted, SpanBudget most) {
  DatedSpans dated;
  dated.spans.reserve(sorted.size());
  InputNumber last_as_of;
  bool mixes_dates = false;
  for (const View& entry : sorted) {
    const int order = dated.spans.empty() ? 1 : entry.begin.compare(dated.spans.back().end);
    if (order > 0 || (order == 0 && entry.as_of != last_as_of)) {
      dated.spans.push_back({std::string(entry.begin), std::string(entry.end)});
    } else if (entry.end > dated.spans.back().end) {
      dated.spans.back().end = entry.end;
    }
    mixes_dates |= order < 0 && entry.as_of != last_as_of;
    last_as_of = entry.as_of;
  }
  if (mixes_dates && dated.spans.size() <= most.count) {
    if (DatedSpans exact = cut_by_dates(sorted); exact.fit(most)) return exact;
  }
  dated.spans = coarsened(std::move(dated.spans), most);

  auto entry = sorted.begin();
  for (const Span& span : dated.spans) {
    InputNumber& as_of = dated.as_of.emplace_back(entry->as_of);
    for (; entry != sorted.end() && entry->begin < span.end; ++entry) as_of = std::min(as_of, entry->as_of);
  }
  return dated;
}

}  // namespace larch::client

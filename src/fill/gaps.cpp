#include "fill/gaps.h"

#include <algorithm>

namespace larch::fill {

std::vector<Span> gaps_in(const Nodes& nodes, Ends ends, std::string_view wanted) {
  if (!ends) return {};
  std::vector<std::string_view> keys;
  for (const NodeView& node : nodes) keys.push_back(node.key);

  const size_t kept = size_t{ends.front} + ends.back;
  const size_t shortest = kept + kept / 4 + 1;  // A smaller gap isn't worth the risk of a miss.
  std::vector<Span> gaps;
  const auto cut_list = [&](size_t first, size_t end) {
    if (end - first < shortest || gaps.size() == kMaxGaps) return;
    Span gap{std::string(keys[first + ends.front]), std::string(keys[end - ends.back - 1]) + '\0'};
    if (wanted < gap.begin || wanted > gap.end) gaps.push_back(std::move(gap));
  };

  size_t after_last_long = 0;
  for (size_t first = 0, end = 0; first < keys.size(); first = end) {
    const std::string_view root = ancestor_of(keys[first], 2);
    for (end = first + 1; end < keys.size() && !root.empty() && keys[end].starts_with(root);) ++end;
    if (end - first < shortest) continue;
    cut_list(after_last_long, first);
    cut_list(first, end);
    after_last_long = end;
  }
  cut_list(after_last_long, keys.size());
  return gaps;
}

std::vector<Span> parts_of(const Span& span, const std::vector<Span>& gaps) {
  std::vector<Span> parts{span};
  for (const Span& gap : gaps) {
    if (!gap.overlaps(span)) continue;
    parts.back().end = gap.begin;
    parts.push_back({gap.end, span.end});
  }
  std::erase_if(parts, [](const Span& part) { return part.empty(); });
  return parts;
}

Nodes nodes_in(const Nodes& nodes, const std::vector<Span>& spans) {
  Nodes kept;
  auto span = spans.begin();
  for (const NodeView& node : nodes) {
    while (span != spans.end() && span->end <= node.key) ++span;
    if (span == spans.end()) break;
    if (span->begin <= node.key) kept.add(node);
  }
  return kept;
}

}  // namespace larch::fill

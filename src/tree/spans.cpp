#include "tree/spans.h"

#include <algorithm>
#include <cstddef>
#include <numeric>

#include "base/check.h"

namespace larch {
namespace {

std::vector<Span> with_gaps_closed(std::vector<Span> spans, size_t count) {
  LARCH_CHECK(count > 0 && count < spans.size());
  std::vector<std::pair<size_t, size_t>> gaps;  // How alike the sides are, and the later span.
  for (size_t later = 1; later < spans.size(); ++later)
    gaps.emplace_back(shared_bytes(spans[later - 1].end, spans[later].begin), later);
  const auto first_closed = gaps.begin() + static_cast<std::ptrdiff_t>(count - 1);
  std::nth_element(gaps.begin(), first_closed, gaps.end());
  std::vector<bool> joins(spans.size());
  for (auto gap = first_closed; gap != gaps.end(); ++gap) joins[gap->second] = true;

  std::vector<Span> fewer;
  for (size_t position = 0; position < spans.size(); ++position) {
    if (joins[position]) {
      fewer.back().end = std::move(spans[position].end);
    } else {
      fewer.push_back(std::move(spans[position]));
    }
  }
  return fewer;
}

size_t bytes_in(const std::vector<Span>& spans) {
  return std::accumulate(spans.begin(), spans.end(), size_t{0}, [](size_t sum, const Span& span) {
    return sum + span.begin.size() + span.end.size();
  });
}

}  // namespace

bool are_apart(const std::vector<Span>& spans) {
  const auto cross = [](const Span& one, const Span& next) { return one.end > next.begin; };
  return std::ranges::adjacent_find(spans, cross) == spans.end();
}

bool overlaps_any(const std::vector<Span>& spans, const Span& span) {
  const auto first = std::ranges::upper_bound(spans, span.begin, {}, &Span::end);
  return first != spans.end() && first->overlaps(span);
}

bool is_within_one(const std::vector<Span>& spans, const Span& span) {
  const auto first = std::ranges::upper_bound(spans, span.begin, {}, &Span::end);
  return first != spans.end() && first->begin <= span.begin && span.end <= first->end;
}

std::vector<Span> with_walks_joined(const std::vector<Span>& spans) {
  // A step in order begins where the last node's subtree ends.
  const auto goes_on = [](const Span& last, const Span& next) {
    const std::string_view node = last.begin;
    return last.end == next.begin ||
           (node.ends_with('\0') && last.end.size() == node.size() + 1 && last.end.starts_with(node) &&
            next.begin.size() == node.size() && next.begin.back() == '\1' &&
            shared_bytes(node, next.begin) == node.size() - 1);
  };
  std::vector<Span> joined;
  for (size_t position = 0; position < spans.size(); ++position) {
    if (position > 0 && goes_on(spans[position - 1], spans[position])) {
      joined.back().end = spans[position].end;
    } else {
      joined.push_back(spans[position]);
    }
  }
  return joined;
}

std::vector<Span> coarsened(std::vector<Span> spans, SpanBudget most) {
  if (spans.size() > most.count) spans = with_gaps_closed(std::move(spans), most.count);
  while (spans.size() > 1 && bytes_in(spans) > most.bytes) {
    const size_t count = spans.size() * 3 / 4;
    spans = with_gaps_closed(std::move(spans), count);
  }
  return spans;
}

std::vector<Span> united(std::vector<Span> spans) {
  const auto is_before = [](const Span& one, const Span& other) { return one.begin < other.begin; };
  // A commit has its kills in order, and then its sets. That is also the worst case of std::sort.
  const auto middle = std::is_sorted_until(spans.begin(), spans.end(), is_before);
  if (!std::is_sorted(middle, spans.end(), is_before)) std::sort(middle, spans.end(), is_before);
  std::inplace_merge(spans.begin(), middle, spans.end(), is_before);
  std::vector<Span> apart;
  apart.reserve(spans.size());
  for (Span& span : spans) {
    if (apart.empty() || apart.back().end <= span.begin) {
      apart.push_back(std::move(span));
    } else if (apart.back().end < span.end) {
      apart.back().end = std::move(span.end);
    }
  }
  return apart;
}

}  // namespace larch

#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <span>
#include <vector>

#include "tree/span_index.h"

namespace larch {

// A save sets many fields of a few records. This calls visit(hull, spans) for each run of spans that differ
// only in their last few bytes, so that an index is searched once for all of them.
template <class Visit>
void for_each_cluster(std::span<const Span> spans, const Visit& visit) {
  constexpr size_t kLongestField = 5;  // A short subscript, and the byte that ends a node's span.
  for (auto first = spans.begin(); first != spans.end();) {
    const std::string& lowest = first->begin;
    const auto joins = [&](const Span& before, const Span& span) {
      const auto shared = static_cast<size_t>(std::ranges::mismatch(lowest, span.end).in1 - lowest.begin());
      return shared + kLongestField >= std::max(lowest.size(), span.end.size()) && before.end <= span.begin;
    };
    auto last = first;
    while (last + 1 != spans.end() && joins(*last, last[1])) ++last;
    if (last != first) {
      if (const Span hull{lowest, last->end}; !hull.enclosing(1).empty()) {
        visit(hull, std::span(first, last + 1));
        first = last + 1;
      }
    }
    for (; first <= last; ++first) visit(*first, std::span(first, 1));
  }
}

// The spans of writes that are under way. It refers to them, so they must stay in place until erased.
// Most are gone before anybody asks, so they are filed only then.
template <class Writer>
class WriteIndex {
 public:
  bool empty() const { return unfiled_.empty() && index_.empty(); }
  void insert(const std::vector<Span>& spans, Writer writer) {
    LARCH_CHECK(spans.empty() || unfiled_.emplace(spans.data(), Cluster{spans, writer}).second);
  }
  void erase(const std::vector<Span>& spans) {
    if (unfiled_.erase(spans.data()) > 0) return;
    for_each_cluster(spans, [&](const Span& hull, Spans some) { index_.erase(hull, {some, {}}); });
  }

  // Calls visit(span, writer), in any order.
  template <class Visit>
  void for_overlapping(const Span& span, const Visit& visit) const {
    for (const auto& [first, all] : unfiled_) {
      for_each_cluster(all.spans, [this, writer = all.writer](const Span& hull, Spans some) {
        index_.insert(hull, {some, writer});
      });
    }
    unfiled_.clear();
    index_.for_overlapping(span, [&](const Span& /*hull*/, const Cluster& cluster) {
      for (const Span& written : cluster.spans) {
        if (written.overlaps(span)) visit(written, cluster.writer);
      }
    });
  }

 private:
  using Spans = std::span<const Span>;
  struct Cluster {
    Spans spans;
    Writer writer;
    bool operator==(const Cluster& other) const { return spans.data() == other.spans.data(); }
  };

  mutable absl::flat_hash_map<const Span*, Cluster> unfiled_;
  mutable SpanIndex<Cluster> index_;
};

}  // namespace larch

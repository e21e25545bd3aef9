#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "tree/span_index.h"

namespace larch::server {

// Hashes of the global and of the subtree ^NAME(subscript) that hold all of a span. Zero if none does.
// Nearly every write and range lies in one such subtree, so two numbers tell most of them apart.
struct Home {
  size_t global = 0;
  size_t subtree = 0;

  static Home of(const Span& span) {
    const auto hash = [](std::string_view key) {
      return key.empty() ? 0 : std::hash<std::string_view>()(key) | 1;
    };
    const std::string_view global = span.enclosing(0);
    // A global's own node, often a counter, is a home by itself.
    const bool top_node =
        span.begin == global && span.end.size() == global.size() + 1 && span.end.back() == '\0';
    return {hash(global), hash(top_node ? global : span.enclosing(1))};
  }
};

// A SpanIndex for millions of spans. One small index for each Home saves the long descent of a single tree,
// in which every step misses the processor's cache.
template <class Value>
class SubtreeIndex {
 public:
  const Span& insert(const Span& span, Value value) {
    const Home home = Home::of(span);
    return globals_[home.global][home.subtree].insert(span, std::move(value));
  }

  // The pair must be present.
  void erase(const Span& span, const Value& value) {
    const Home home = Home::of(span);
    auto& subtrees = globals_.at(home.global);
    SpanIndex<Value>& index = subtrees.at(home.subtree);
    index.erase(span, value);
    if (index.empty()) subtrees.erase(home.subtree);
    if (subtrees.empty()) globals_.erase(home.global);
  }

  template <class Visit>
  void for_overlapping(const Span& span, const Visit& visit) const {
    for_overlapping(span, visit, [] { return false; });
  }
  // Stops between two subtrees once enough() is true.
  template <class Visit, class Enough>
  void for_overlapping(const Span& span, const Visit& visit, const Enough& enough) const {
    const Home home = Home::of(span);
    for_agreeing(globals_, home.global, enough, [&](const auto& subtrees) {
      for_agreeing(subtrees, home.subtree, enough,
                   [&](const auto& index) { index.for_overlapping(span, visit); });
    });
  }

 private:
  // These tables' order depends on their addresses, and a simulation must stop at the same place each time.
  static constexpr size_t kMostVisitedInOrder = 4096;

  template <class Map, class Enough, class Visit>
  static void for_agreeing(const Map& map, size_t hash, const Enough& enough, const Visit& visit) {
    if (hash == 0 && map.size() <= kMostVisitedInOrder) {
      std::vector<size_t> hashes;
      hashes.reserve(map.size());
      for (const auto& entry : map) hashes.push_back(entry.first);
      std::ranges::sort(hashes);
      for (auto at = hashes.begin(); at != hashes.end() && !enough(); ++at) visit(map.at(*at));
      return;
    }
    if (hash == 0) {
      for (auto at = map.begin(); at != map.end() && !enough(); ++at) visit(at->second);
      return;
    }
    for (const size_t wanted : {hash, size_t{0}}) {
      if (const auto found = map.find(wanted); found != map.end()) visit(found->second);
    }
  }

  absl::flat_hash_map<size_t, absl::flat_hash_map<size_t, SpanIndex<Value>>> globals_;
};

}  // namespace larch::server

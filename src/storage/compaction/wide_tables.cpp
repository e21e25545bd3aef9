#include "storage/compaction/wide_tables.h"

#include <algorithm>

namespace larch::storage {
namespace {

// Each key of the tree ends with a zero byte.
constexpr std::string_view kFenceSuffix{"\0\0fence", 7};

bool is_in_tree(std::string_view key) { return Span::subtree({}).contains(key); }

// In every level, since the fences sink through those above, and a compaction takes all between two of them.
Fences fences_within(const Levels& levels, const Table& wide, uint64_t spacing) {
  Fences fences;
  for (const Level& level : std::span(levels).subspan(1)) {
    uint64_t passed = 0;
    for (const Table& table : overlapping(level, wide.first, wide.last)) {
      // A compaction drops a delete that lies within no table below it.
      std::string fence = table.first + std::string(kFenceSuffix);
      if (passed >= spacing && is_in_tree(fence) && fence < table.last) {
        fences.push_back(std::move(fence));
        passed = 0;
      }
      passed += table.bytes;
    }
  }
  std::ranges::sort(fences);
  return fences;
}

}  // namespace

bool is_fence(std::string_view key) { return key.ends_with(kFenceSuffix) && is_in_tree(key); }

std::vector<Fences> fences_for_wide_tables(const Levels& levels, size_t level, const Span& span,
                                           uint64_t most_bytes) {
  std::vector<Fences> all;
  for (const Table& table : overlapping(levels[level], span.begin, span.end)) {
    if (table.bytes + bytes_dragged(levels, level, table.first, table.last) <= most_bytes) continue;
    Fences fences = fences_within(levels, table, most_bytes / 4);
    if (!fences.empty()) all.push_back(std::move(fences));
  }
  return all;
}

}  // namespace larch::storage

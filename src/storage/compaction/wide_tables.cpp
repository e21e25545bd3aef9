#include "storage/compaction/wide_tables.h"

#include <algorithm>
#include <span>

namespace larch::storage {
namespace {

using Table = rocksdb::SstFileMetaData;

// Each key of the tree ends with a zero byte.
constexpr std::string_view kFenceSuffix{"\0\0fence", 7};

bool is_in_tree(std::string_view key) { return Span::subtree({}).contains(key); }

// Not for level 0, whose tables are in no order.
std::span<const Table> overlapping(const rocksdb::LevelMetaData& level, const std::string& first,
                                   const std::string& last) {
  const auto begin = std::ranges::lower_bound(level.files, first, {}, &Table::largestkey);
  return {begin, std::ranges::upper_bound(begin, level.files.end(), last, {}, &Table::smallestkey)};
}

// In every level, since the fences sink through those above, and a compaction takes all between two of them.
std::vector<std::string> fences_within(const rocksdb::ColumnFamilyMetaData& store, const Table& wide,
                                       uint64_t spacing) {
  std::vector<std::string> fences;
  for (const rocksdb::LevelMetaData& level : std::span(store.levels).subspan(1)) {
    uint64_t passed = 0;
    for (const Table& table : overlapping(level, wide.smallestkey, wide.largestkey)) {
      // A compaction drops a delete that lies within no table below it.
      std::string fence = table.smallestkey + std::string(kFenceSuffix);
      if (passed >= spacing && is_in_tree(fence) && fence < table.largestkey) {
        fences.push_back(std::move(fence));
        passed = 0;
      }
      passed += table.size;
    }
  }
  std::ranges::sort(fences);
  return fences;
}

}  // namespace

bool is_fence(std::string_view key) { return key.ends_with(kFenceSuffix) && is_in_tree(key); }

uint64_t bytes_dragged(const rocksdb::ColumnFamilyMetaData& store, int level, const std::string& first,
                       const std::string& last) {
  const size_t next = level + 1;
  if (next == store.levels.size()) return 0;
  uint64_t bytes = 0;
  for (const Table& table : overlapping(store.levels[next], first, last)) bytes += table.size;
  return bytes;
}

std::vector<std::vector<std::string>> fences_for_wide_tables(const rocksdb::ColumnFamilyMetaData& store,
                                                             int level, const Span& span,
                                                             uint64_t most_bytes) {
  std::vector<std::vector<std::string>> all;
  for (const Table& table : overlapping(store.levels[level], span.begin, span.end)) {
    if (table.size + bytes_dragged(store, level, table.smallestkey, table.largestkey) <= most_bytes) continue;
    std::vector<std::string> fences = fences_within(store, table, most_bytes / 4);
    if (!fences.empty()) all.push_back(std::move(fences));
  }
  return all;
}

}  // namespace larch::storage

#include "storage/compaction/tables.h"

#include <algorithm>

namespace larch::storage {

std::span<const Table> overlapping(const Level& level, const std::string& first, const std::string& last) {
  const auto begin = std::ranges::lower_bound(level, first, {}, &Table::last);
  return {begin, std::ranges::upper_bound(begin, level.end(), last, {}, &Table::first)};
}

uint64_t bytes_dragged(const Levels& levels, size_t level, const std::string& first,
                       const std::string& last) {
  if (level + 1 == levels.size()) return 0;
  uint64_t bytes = 0;
  for (const Table& table : overlapping(levels[level + 1], first, last)) bytes += table.bytes;
  return bytes;
}

}  // namespace larch::storage

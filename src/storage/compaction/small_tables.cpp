#include "storage/compaction/small_tables.h"

#include "storage/compaction/wide_tables.h"

namespace larch::storage {
namespace {

constexpr uint64_t kSmallTablesInFullOne = 8;
constexpr size_t kShortestRun = 4;
constexpr uint64_t kMostTablesUnderRun = 16;  // RocksDB would not cut a joined table that is too wide.

}  // namespace

std::vector<SmallTables> runs_of_small_tables(const Levels& levels, uint64_t full_table_bytes) {
  std::vector<SmallTables> runs;
  const auto is_small = [&](const Table& table) {
    return table.bytes < full_table_bytes / kSmallTablesInFullOne;
  };
  for (size_t level = 1; level < levels.size(); ++level) {
    for (auto next = levels[level].begin(); next != levels[level].end();) {
      const Table& first = *next++;
      if (!is_small(first)) continue;
      const auto belongs = [&](const Table& table) {
        return is_small(table) && kind_of(table.first) == kind_of(first.first) && !is_fence(table.first) &&
               bytes_dragged(levels, level, first.first, table.last) <=
                   kMostTablesUnderRun * full_table_bytes;
      };
      SmallTables run{level, {first.name}};
      for (uint64_t bytes = first.bytes;
           next != levels[level].end() && bytes < full_table_bytes && belongs(*next); ++next) {
        run.names.push_back(next->name);
        bytes += next->bytes;
      }
      if (run.names.size() >= kShortestRun) runs.push_back(std::move(run));
    }
  }
  return runs;
}

}  // namespace larch::storage

#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "storage/files/keys.h"

// A store's tables, as the policy of compaction sees them.
namespace larch::storage {

struct Table {
  std::string name;
  uint64_t bytes = 0;
  std::string first;
  std::string last;
};

// In the order of their keys, and apart, except in level 0.
using Level = std::vector<Table>;
using Levels = std::vector<Level>;

// Not for level 0.
std::span<const Table> overlapping(const Level& level, const std::string& first, const std::string& last);

// A table's compaction takes along all that it overlaps in the next level. This is for one with these bounds.
uint64_t bytes_dragged(const Levels& levels, size_t level, const std::string& first, const std::string& last);

}  // namespace larch::storage

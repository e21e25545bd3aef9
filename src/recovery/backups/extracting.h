#pragma once

#include <functional>
#include <ostream>

#include "recovery/log/moment.h"
#include "tree/zwr.h"

namespace larch::recovery {

struct Extract {
  std::vector<Key> roots;  // Sorted, and apart. The empty key is every global.
  Dialect dialect = Dialect::extract;
  storage::Path scratch;  // A folder with room for what the replayed entries wrote.
  std::function<void(uint64_t nodes)> on_progress = [](uint64_t /*nodes*/) {};
};

// Writes the subtrees as they were at the point, as a ZWR extract, on all cores. Returns the count of nodes.
// Throws std::runtime_error rather than pass over a damaged or missing piece.
uint64_t write_extract(const Archive& archive, const Point& point, const Extract& extract, std::ostream& out);

}  // namespace larch::recovery

#pragma once

#include <optional>
#include <vector>

#include "cache/lease_table.h"
#include "cache/shared_ranges.h"

namespace larch::agent {

// The slots and the room of the lease table, in which both of an agent's caches show ranges to clients.
class Shelf {
 public:
  explicit Shelf(cache::LeaseTable table) : table_(std::move(table)) {}

  cache::LeaseTable& table() { return table_; }
  uint64_t last_generation() const { return last_generation_; }

  // With a new generation. None if there is no table, or it is full.
  std::optional<uint32_t> take_slot();
  void revoke(uint32_t slot);
  std::shared_ptr<const cache::Range> share(std::shared_ptr<const cache::Range> range) {
    return shared_.share(std::move(range));
  }

 private:
  cache::LeaseTable table_;
  cache::SharedRanges shared_{table_};
  uint64_t last_generation_ = 0;
  uint32_t slots_ever_used_ = 0;
  std::vector<uint32_t> free_slots_;
};

}  // namespace larch::agent

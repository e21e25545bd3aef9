#pragma once

#include "cache/arena.h"
#include "cache/lease_table.h"
#include "cache/range.h"

namespace larch::cache {

// The agent's side of the room in a lease table.
class SharedRanges {
 public:
  explicit SharedRanges(const LeaseTable& table)
      : table_(table), arena_(std::make_shared<Arena>(table.room().size())) {}

  // An equal range in the room, or else the one given. Its place is used again as soon as it is destroyed, so
  // its copies must be revoked first.
  std::shared_ptr<const Range> share(std::shared_ptr<const Range> range);

 private:
  LeaseTable table_;
  std::shared_ptr<Arena> arena_;
};

// For a client that can't read this room. The range must still be there.
void bring_nodes(wire::Copy& copy, const LeaseTable& table);

}  // namespace larch::cache

#pragma once

#include <vector>

#include "wire/commands.h"

namespace larch::server {

// One thing that a command looks at or changes. Two commands whose accesses don't conflict give the same
// replies and leave the same state in either order.
struct Access {
  enum class Kind {
    read,
    write,
    shared_lock,
    exclusive_lock,
    occupancy,
    removal
  };  // For the last two, see Seen.

  Kind kind = Kind::read;
  Span span;  // Never empty. For a lock, the subtree of its name.

  bool is_lock() const { return kind == Kind::shared_lock || kind == Kind::exclusive_lock; }
};

// For spans that overlap.
constexpr bool conflict(Access::Kind one, Access::Kind other) {
  using enum Access::Kind;
  if (one == read || one == write) return other == write || (other == read && one == write);
  if (one == occupancy || one == removal) return other == (one == removal ? occupancy : removal);
  return other == exclusive_lock || (other == shared_lock && one == exclusive_lock);
}

// An increment both reads and writes. Unlocks have none, since no reply that is told early depends on one
// that has not applied. Accepts unchecked commands.
std::vector<Access> accesses_of(const Command& command);
// What only keepers need: the spans that a checked transaction read, made fewer, and what could empty them.
// The leader has seen that no earlier write conflicts, but a keeper's replay may put one first.
// False if they are malformed.
bool add_span_accesses(const Command& command, std::vector<Access>& accesses);
bool changes_one_key(const Command& command);
void add_accesses(const std::vector<Key>& lock_names, LockMode mode, std::vector<Access>& accesses);

}  // namespace larch::server

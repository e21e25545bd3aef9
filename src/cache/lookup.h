#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <variant>

#include "cache/range_map.h"

namespace larch::cache {

// The usable range that holds a position, or null.
using RangeFinder = absl::FunctionRef<const Range*(Position)>;

// Where a read ran off the ranges that are held.
struct Miss {
  std::string key;
  bool reverse = false;

  Position position() const { return {key, reverse}; }
};

// Answers a read that has passed check() from cached ranges alone, absent keys included.
// If `touched` is given, it receives a span outside which no write could change the answer.
std::variant<Result, Miss> look_up(RangeFinder find, const Read& read, Span* touched = nullptr);

// A short cut for the commonest reads, when one range holds all that they need. It accepts an unchecked read,
// and says whether it has answered. `place` is where the last one ended, and the next is sought there first.
bool look_up_nearby(const Range& range, const Read& read, size_t& place, Result& result);
// The key at which that begins, or nothing if the read is of another kind.
std::string_view nearby_start(const Read& read);

// False for a read of a view, and for one that check() refuses.
bool is_cacheable(const Read& read);

}  // namespace larch::cache

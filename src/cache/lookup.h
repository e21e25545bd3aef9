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

// False for a read of a view, and for one that check() refuses.
bool is_cacheable(const Read& read);

}  // namespace larch::cache

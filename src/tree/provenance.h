#pragma once

#include <cstdint>

#include "base/id.h"

namespace larch {

// A leader numbers the inputs of its term from 1 as it takes them, and they apply in that order.
using InputNumber = Id<struct InputTag>;

// The place in the log just after that input. Without a term it is none.
struct LogPoint {
  Term term;
  InputNumber input;
  LARCH_FIELDS(term, input)

  explicit operator bool() const { return static_cast<bool>(term); }
  auto operator<=>(const LogPoint&) const = default;
};

// A client's name for one copy of a range, for as long as that stays unchanged and in force.
struct CopyId {
  uint32_t table = 0;
  uint32_t slot = 0;
  uint64_t generation = 0;
  bool follows = false;  // It has no lease.

  explicit operator bool() const { return generation != 0; }
  auto operator<=>(const CopyId&) const = default;
};

// Orders a client's copies by when their agent got them. Once a process has had an answer of some vintage,
// any later answer of that or a lower one has been true ever since. Zero is none.
using Vintage = uint64_t;

// Stands for an agent's rights. Zero if they are not known.
using RightsMark = uint32_t;
inline constexpr RightsMark kNoLimit = 1;
inline constexpr RightsMark kSeveralRights = 2;

constexpr RightsMark mark_of_both(RightsMark one, RightsMark other) {
  return one == 0 || other == 0 || one == other ? one | other : kSeveralRights;
}

// Where an answer came from, so that a transaction can have it checked later.
struct Provenance {
  LogPoint as_of;         // The answer is true for as long as no later input writes what it rests on.
  CopyId copy;            // If one copy gave it all.
  bool is_guess = false;  // It may be false, so only its value can be checked.
  RightsMark rights = 0;  // Under others, the answer might have been another.
  Vintage vintage = 0;    // The highest, if copies gave it.
  LogPoint floor;         // Its caller may read nothing older. None if a lease vouched for it.
};
// That of an answer which no write can change. So it holds as of the latest point that is known.
inline constexpr Provenance kRestsOnNothing{.copy = {.generation = UINT64_MAX}};

}  // namespace larch

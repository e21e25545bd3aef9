#pragma once

#include <vector>

#include "base/id.h"

namespace larch::consensus {

struct Membership;

// The point in the log at which a process came to count as its server. A restart that the witness covers
// keeps it. A founder's is zero.
struct Admission {
  Term term;
  Index index;
  LARCH_FIELDS(term, index)
  auto operator<=>(const Admission&) const = default;
};

// For each server, the earliest admission that still counts. So when a new process takes a server's place,
// the old one counts no more, wherever it still runs. It only ever rises.
struct Roll {
  static constexpr size_t kMostLines = 32;
  struct Line {
    ServerId server;
    Admission since;
    LARCH_FIELDS(server, since)
    bool operator==(const Line&) const = default;
  };

  Admission everyone;
  std::vector<Line> lines;  // By id. Each is later than `everyone`.
  LARCH_FIELDS(everyone, lines)
  bool operator==(const Roll&) const = default;

  bool admits(ServerId server, Admission admission) const;
  // The later word on each server. Beyond kMostLines, it forgets the oldest of those that are no members.
  Roll joined_with(const Roll& other, const Membership& membership) const;
};

}  // namespace larch::consensus

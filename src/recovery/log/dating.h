#pragma once

#include <vector>

#include "state/entry.h"

// When the things in the log happened.
namespace larch::recovery {

// A stamp, and the inputs that it dates. An entry has one, or one for each request recovered from escrow.
struct DatedRun {
  state::Stamp stamp;
  size_t end = 0;  // How many of the entry's inputs there are up to here.
  bool writes = false;
  bool recovered = false;
};

// At least one. Inputs that no stamp follows are dated `otherwise`.
std::vector<DatedRun> runs_of(const state::Entry& contents, state::WallTime otherwise);

// Most of the servers' clocks were set back, so the dates on one side of this entry are wrong.
struct Setback {
  // Two leaders whose clocks both agree with the others' may still differ a little.
  static constexpr state::WallTime kLeast = 250ms;

  Index entry;
  state::WallTime from{};
  state::WallTime to{};
  LARCH_FIELDS(entry, from, to)

  bool repeats(state::WallTime time) const { return to <= time && time < from; }
};

// Those of a log, whose entries it must be given in order.
struct Setbacks {
  static constexpr size_t kMost = 64;  // Beyond that, the oldest become one that spans them all.

  std::vector<Setback> all;
  state::WallTime last_sure{};  // The last leader's stamp that had no doubt.
  LARCH_FIELDS(all, last_sure)

  void add(Index entry, const DatedRun& run);
};

}  // namespace larch::recovery

#pragma once

#include "wire/session_messages.h"

// For a caller that sees all its own inputs, and so reads without a lease. docs/internals/news.md has the
// rule.
namespace larch::client {

// How new the agent's copy must be for a read.
struct Floor {
  uint32_t table = 0;  // Each agent counts by itself. With another, the read is a leased one.
  wire::Floor least;
  Instant until = kNever;  // From then on this process's copies don't answer it.
};

// How new that copy is, as in cache::LeaseTable.
struct Progress {
  uint32_t table = 0;  // Zero if the agent keeps none.
  uint64_t asked = 0;
  uint64_t answered = 0;
  LogPoint position;

  bool has_reached(const Floor& floor) const {
    return table == floor.table && answered >= floor.least.fresh && position >= floor.least.point;
  }
};

}  // namespace larch::client

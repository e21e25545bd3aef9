#pragma once

#include "bench/options.h"

// Closed loops of single requests, each session with one in flight.
namespace larch::bench {

enum class Micro : uint8_t {
  mix,  // 55% get, 25% order, 15% set and 5% increment.
  get,
  set,
  lock,    // Every session locks the same node, reads it, writes it and unlocks it.
  add,     // Every session adds to the same file of header_file.h.
  writes,  // Each kind of write and lock call in turn, with no contention.
};

struct MicroOptions {
  Micro kind = Micro::mix;
  RunOptions run{.seconds = 3};
  int64_t patients = 10000;  // Each has 100 values and a counter. A run may use fewer than were loaded.
};

std::string_view name_of(Micro kind);

void clear_micro(Target& target);
// Returns the number of nodes. A load in one part clears the old data first.
uint64_t load_micro(Target& target, const MicroOptions& options);
Report run_micro(Target& target, const MicroOptions& options);

}  // namespace larch::bench

#pragma once

#include <vector>

#include "state/data/conditions.h"
#include "state/merges/merged_reader.h"
#include "state/options.h"
#include "wire/commands.h"

// Going, on another thread, where a command will go, to clear the way and to learn how much work it is. Each
// accepts unchecked commands. A *weight* is about how many bytes of plain writes would take as long to apply.
namespace larch::state {

// With either, the command's size says nothing of its work. A test of a range may step over any number of
// deleted keys. The others may rewrite or copy a value of any length. `merging` is Outcome::merging.
size_t ranges_tested_by(const Command& command);
bool needs_scout(const Command& command, const std::vector<Span>& merging);

struct Errand {
  Command command;
  std::vector<Merge> starting;  // Large merges that are ahead of it, and have yet to apply.
  size_t patience = SIZE_MAX;   // The scout gives up on conditions that weigh more.
};

struct Report {
  bool gave_up = false;
  size_t of_conditions = 0;  // Their weight.
  size_t weight = 0;         // Of all else.
  bool is_large_merge = false;
  bool is_huge_merge = false;  // The scout didn't reach its end. One with all patience goes further.
};

// What a scout reads.
struct Terrain {
  Reader& store;
  Reader& tree;    // The store, with its running merges laid over it.
  Reader& tested;  // The same, but it gives up in a purge where the applying thread will.
  std::vector<RunningMerge> merges;
  Budget reach;  // How far on the steps of a merge may follow.
};

Report scout(const Terrain& terrain, const Errand& errand, const Options& options);
// Steps through the start of a span. Returns the first key that it left, or the span's end.
std::string scout(Reader& tree, const Span& span, Budget reach);

}  // namespace larch::state

#pragma once

#include <vector>

#include "state/merged_reader.h"
#include "state/options.h"
#include "wire/commands.h"

// Reading, on other threads, what the applying thread is going to read. Each accepts unchecked commands.
namespace larch::state {

// Reads what applying the command will read, and discards it.
void prefetch(Reader& store, const Command& command, const Options& options);

// Whether the command's size says nothing of its work. It may step through a range of keys, and so over any
// number of deleted ones, or rewrite a value of any length. `merging` is Outcome::merging.
bool needs_scout(const Command& command, const std::vector<Span>& merging);
// Reads those values and ranges, and as far on as `reach` where the steps of a merge may follow. Returns
// about how many bytes of plain writes would take as long to apply.
size_t scout(Reader& store, const std::vector<RunningMerge>& merges, const Command& command,
             const Options& options, Budget reach);
// Steps through the start of a span. Returns the first key that it left, or the span's end.
std::string scout(Reader& tree, const Span& span, Budget reach);

}  // namespace larch::state

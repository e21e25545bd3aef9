#pragma once

#include <vector>

#include "state/merged_reader.h"
#include "state/options.h"
#include "wire/commands.h"

// Reading, on other threads, what the applying thread is going to read. Each accepts unchecked commands.
namespace larch::state {

// Reads what applying the command will read, and discards it.
void prefetch(Reader& store, const Command& command, const Options& options);

// Whether applying the command may step through a range of keys, and so over any number of deleted ones.
// `merging` is Outcome::merging.
bool reads_ranges(const Command& command, const std::vector<Span>& merging);
// Steps through those ranges, and as far on as `reach` where the steps of a merge may follow.
void scout(Reader& store, const std::vector<RunningMerge>& merges, const Command& command, Budget reach);
// Steps through the start of a span. Returns the first key that it left, or the span's end.
std::string scout(Reader& tree, const Span& span, Budget reach);

}  // namespace larch::state

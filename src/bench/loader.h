#pragma once

#include <functional>
#include <vector>

#include "bench/options.h"

namespace larch::bench {

// Appends the updates that make one item, such as a patient's chart.
using ItemMaker = std::function<void(int64_t item, std::vector<Update>& updates)>;

// Writes this part's share of the items from 1 to `items`, in pipelined atomic batches. Returns the number of
// nodes.
uint64_t load_items(Target& target, const RunOptions& options, int64_t items, const ItemMaker& make);

// Runs a job with one session of its own.
void with_session(Target& target, const std::function<Task<>(Terminal&)>& job);

void kill_globals(Target& target, const std::vector<Key>& globals);

}  // namespace larch::bench

#pragma once

#include "gtm/library/runs/runs.h"

// What an M process tells operators: whom it works for, and how long that user waits for each answer.
namespace larch::gtm::insight {

// Ahead of every other hook on READ, so that an answer's time includes the barrier there.
void time_inputs(const Interpreter& interpreter);
void attach(Process& process, Runs& its_runs);

// For each reference to the cluster, with signals postponed. It may throw Runs::Leave.
void on_reference();

}  // namespace larch::gtm::insight

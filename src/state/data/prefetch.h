#pragma once

#include "state/options.h"
#include "tree/reader.h"
#include "wire/commands.h"

namespace larch::state {

// Reads, on another thread, what applying the command will read, and discards it. Accepts unchecked commands.
void prefetch(Reader& store, const Command& command, const Options& options);

}  // namespace larch::state

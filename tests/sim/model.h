#pragma once

#include "tree/map_reader.h"
#include "wire/commands.h"

namespace larch::sim {

// The tree as a plain map: what each write must do, said without the state machine's code.
using Model = MapReader::Map;

bool writes_tree(const Command& command);
Result apply(Model& tree, const Command& command);

}  // namespace larch::sim

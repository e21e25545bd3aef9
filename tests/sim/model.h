#pragma once

#include "tree/map_reader.h"
#include "wire/commands.h"

namespace larch::sim {

// The tree as a plain map: what each write must do, said without the state machine's code.
using Model = MapReader::Map;

// Whether it passes the limit of a value's size, whatever the tree holds.
bool must_fail(const Update& update);
bool writes_tree(const Command& command);
Result apply(Model& tree, const Command& command);  // A Commit must be given as an Atomic.

}  // namespace larch::sim

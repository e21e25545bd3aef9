#pragma once

#include "bulk/workshop.h"

namespace larch::bulk {

// Turns what is still unread of the inputs into the stock's series. Throws Error at the first bad line.
//
// A file is cut into pieces, and each is parsed from a guess of where a parser of the whole file would stand.
// A piece counts only if the one before it has ended exactly there. Else it is read again from the true
// place, so the nodes and errors are always those of one parser.
void read_inputs(std::span<const Input> inputs, const Options& options, Workshop& workshop,
                 Progress& progress);

}  // namespace larch::bulk

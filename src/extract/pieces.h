#pragma once

#include "extract/parser.h"

// For those who read one file on many threads.
namespace larch::extract {

// Leaves the descriptor's own position alone. It throws std::system_error if a read fails.
Source source_at(int descriptor, uint64_t offset);

// Where a parser of the whole file would probably stand after the first node that ends at or past `offset`.
// Only such a parser can be sure, since a GO value may look like a reference. The counts of lines and nodes
// are too low, which can add an error but never hide one.
std::optional<Parser::Place> guess_place(int descriptor, const Hints& hints, uint64_t offset);

}  // namespace larch::extract

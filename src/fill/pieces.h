#pragma once

#include <vector>

#include "wire/session_messages.h"

namespace larch::fill {

// Where to cut nodes into pieces of about that size. Cuts fall between the records of a file with
// `file_depth` subscripts where they can, since records tend to be read whole.
std::vector<std::string> cuts_in(const Nodes& nodes, size_t piece_bytes, size_t file_depth);

// Sets Fill::left_out to the parts of the fill that these spans cover. They may overlap, in any order.
void leave_out(wire::Fill& fill, std::vector<Span> spans);

// The ranges that a fill leases in its span, in the order of their ids.
std::vector<Span> pieces_of(const wire::Fill& fill);
// Those ids, and then its records'.
std::vector<wire::RangeId> ranges_of(const wire::Fill& fill);

}  // namespace larch::fill

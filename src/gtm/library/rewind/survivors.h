#pragma once

// For tests. A variable of the library's that describes the engine must go back with it, and nothing else
// would show that one has been forgotten. So if $larch_gtm_survivors names a file, each rewind adds to it the
// offsets of the library's static bytes that are not as they were at the checkpoint.
namespace larch::gtm::rewind {

void note_variables();
void report_survivors();

}  // namespace larch::gtm::rewind

#pragma once

#include "gtm/library/process.h"

// A slow try keeps its turn for as long as it works, but not while it waits for a person or another program.
namespace larch::gtm {

void guard_long_turn(Process& process);
// Call these with signals postponed.
void begin_long_turn(Instant end);
void end_long_turn();

// While one exists, a turn lasts no longer than any claim.
class OutputMayBlock {
 public:
  OutputMayBlock();
  ~OutputMayBlock();
  OutputMayBlock(const OutputMayBlock&) = delete;
  OutputMayBlock& operator=(const OutputMayBlock&) = delete;
};

}  // namespace larch::gtm

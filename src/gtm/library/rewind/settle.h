#pragma once

#include "gtm/library/rewind/rewind.h"

// What the parts of this folder ask of rewind.cpp.
namespace larch::gtm::rewind {

// Tells the owner, if there is a checkpoint. It doesn't return if that goes back.
void settle(Cause cause, std::string_view what);
void before_clock();
void after_clock(int64_t second);
void note_input();
void before_routines();
// No checkpoint may be taken from now on, for this constant reason.
void forbid(std::string_view reason);

}  // namespace larch::gtm::rewind

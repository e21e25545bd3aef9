#pragma once

#include <string_view>

#include "gtm/library/engine/engine.h"

// Code of other libraries that runs with no call from the engine, and so with no barrier: their threads and
// signal handlers. A rewind would undo its stores to the engine's memory, and a run would take its faults.
namespace larch::gtm::rewind {

bool is_foreign(const Engine& engine, void* code);  // Neither the engine's nor this library's.
void note_foreign_call();
// As for why_impossible(). It asks the kernel only after such a call, and for as long as it finds one.
std::string_view find_rival(const Engine& engine);

}  // namespace larch::gtm::rewind

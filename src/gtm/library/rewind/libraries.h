#pragma once

#include <cstdint>

#include "gtm/library/engine/interpreter.h"

// Code that the engine loads: call-outs, plugins such as that for TLS, ICU, and libraries of M routines.
namespace larch::gtm::rewind {

// Makes each call of such code a barrier, unless it is M or is known to be pure.
void watch_libraries(const Interpreter& interpreter);
bool is_in_m_library(const void* code);
// M that a call-out has called returns to C with no barrier.
bool is_beneath_call_out();

}  // namespace larch::gtm::rewind

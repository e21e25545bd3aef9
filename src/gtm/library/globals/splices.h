#pragma once

#include <bit>
#include <optional>

#include "gtm/library/engine/interpreter.h"

namespace larch::gtm {

// SET $PIECE and SET $EXTRACT of a node reach the library as a get and a set. This is the engine's operation
// between those, which made the new value from the old. If the node has changed since, it is made again.
struct Splice {
  Value& old_value() const { return *std::bit_cast<Value*>(arguments[0]); }
  void make() const;  // It may raise an error of the engine's.

  void* operation = nullptr;
  std::array<uintptr_t, 6> arguments{};
};

void intercept_splices(const Interpreter& interpreter);
// Call it for each reference. Gives the splice whose own set this is, if it is one.
std::optional<Splice> take_splice(const Value* value);

}  // namespace larch::gtm

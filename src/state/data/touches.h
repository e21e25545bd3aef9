#pragma once

#include <vector>

#include "state/entry.h"
#include "state/options.h"
#include "tree/reader.h"

// Bringing into memory, on other threads, what applying a command will read. Each accepts unchecked commands.
namespace larch::state {

// One of those reads. None depends on another, so all may wait for the disk at once.
struct Touch {
  enum class Of : uint8_t { value, first_node, killed, merged };

  Of of = Of::value;
  Key key;  // For all but a value, the root of a subtree.
};

std::vector<Touch> touches_of(const Command& command);
std::vector<Touch> touches_of(const Entry& entry);

void warm(Reader& store, const Touch& touch, const Options& options);

}  // namespace larch::state

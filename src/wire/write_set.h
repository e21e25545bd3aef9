#pragma once

#include <vector>

#include "tree/lineage.h"
#include "wire/commands.h"

namespace larch {

// What a command may write, as a leader files it.
struct WriteSet {
  struct Mark {
    Lineage lineage;
    bool may_remove = false;
  };

  static WriteSet of(const Command& command);  // Accepts unchecked commands.
  static WriteSet take(Command& command);      // The same, unless another thread has worked it out already.

  std::vector<Span> spans;  // In order and apart. None is empty.
  std::vector<Mark> marks;  // One for each.
};

}  // namespace larch

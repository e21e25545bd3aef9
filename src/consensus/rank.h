#pragma once

#include "base/id.h"

namespace larch::consensus {

// Which of two logs, or leaders, is the later. A site that has missed a promotion can reach any term.
struct Rank {
  Term promotion;
  Term term;
  Index index;
  auto operator<=>(const Rank&) const = default;
};

}  // namespace larch::consensus

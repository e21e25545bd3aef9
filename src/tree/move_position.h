#pragma once

#include "tree/key.h"

namespace larch {

// Where `gtm-follow` keeps its position. Any agent may get it, so that no load undoes a move.
inline const Key kPositionNode = Key::of("%larchFollow");

}  // namespace larch

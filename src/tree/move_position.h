#pragma once

#include "tree/key.h"

namespace larch {

// Where `gtm-follow` keeps its position. Any agent may get it, so that no load undoes a move. So
// clients also get it to learn whether a session lives, even as their program exits.
inline const Key& kPositionNode = *new Key(Key::of("%larchFollow"));

}  // namespace larch

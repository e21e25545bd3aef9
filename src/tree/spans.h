#pragma once

#include <vector>

#include "tree/key.h"

namespace larch {

// In order, and without overlaps. Spans that merely adjoin stay apart.
std::vector<Span> united(std::vector<Span> spans);

}  // namespace larch

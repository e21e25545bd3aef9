#pragma once

#include <vector>

#include "journals/position.h"

namespace larch::journals {

// The load must hold every update before `since`, and none that the site has since undone. An extract doesn't
// name its instant, so this goes by the site's files, for each region that has no place yet. It throws
// std::runtime_error if they show otherwise, or, unless the load is trusted, if they leave it in doubt.
void check_start(const std::vector<std::string>& journals, const Position& position, bool trusts_load);

}  // namespace larch::journals

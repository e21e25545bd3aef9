#pragma once

#include "gtm/setup/installation.h"

namespace larch::gtm {

// GT.M's engine is stripped of its symbols. So this runs an M program that changes each value in turn, while
// the library watches which byte of the engine's data follows it. Throws std::runtime_error unless just one
// does.
Layout probe_layout(const Installation& gtm, const std::filesystem::path& library);

}  // namespace larch::gtm

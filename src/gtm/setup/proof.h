#pragma once

#include "gtm/setup/installation.h"

namespace larch::gtm {

// Runs an M program that is rewound from each kind of barrier, and checks that nothing of that can be seen.
// Throws std::runtime_error, with the reason, if it can.
void prove_rewinding(const Installation& gtm, const Layout& layout, const std::filesystem::path& preload,
                     const std::filesystem::path& library);

}  // namespace larch::gtm

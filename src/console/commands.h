#pragma once

#include "console/shell_state.h"

namespace larch::console {

// Runs one line of `larch shell`. Throws Error.
void run_line(ShellState& shell, std::string_view line);

}  // namespace larch::console

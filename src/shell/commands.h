#pragma once

#include "shell/shell_state.h"

namespace larch::shell {

// Runs one line of `larch shell`. Throws Error.
void run_line(ShellState& shell, std::string_view line);

}  // namespace larch::shell

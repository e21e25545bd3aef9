#pragma once

#include "client/client.h"

namespace larch::shell {

// Runs M-style commands from standard input. On a terminal it edits lines and carries on after an error.
// A script ends at its first error, which is thrown with its line number.
void run_shell(Session session);

}  // namespace larch::shell

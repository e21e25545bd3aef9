#pragma once

#include <functional>
#include <ostream>

#include "client/client.h"

namespace larch::shell {

// What the commands of `larch shell` act on.
struct ShellState {
  Session session;
  std::ostream& out;
  std::function<bool()> interrupted;  // Polled during a lock wait or a listing, and ends it.
  bool test = true;                   // $TEST: whether the last timed lock was granted.
  bool line_open = false;
  bool halted = false;
};

}  // namespace larch::shell

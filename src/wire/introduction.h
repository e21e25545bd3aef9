#pragma once

#include <cstdint>
#include <string>

#include "base/fields.h"

namespace larch::wire {

// An agent's or a tool's first message to a server, so that the operator can see who is still old.
struct Introduction {
  std::string release;
  uint32_t newest_format = 0;
  std::string machine;
  uint32_t process = 0;
  LARCH_OPEN_FIELDS(release, newest_format, machine, process)

  static Introduction of_this_process();
};

}  // namespace larch::wire

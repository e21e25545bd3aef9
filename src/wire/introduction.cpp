#include "wire/introduction.h"

#include <unistd.h>

#include <array>
#include <climits>

#include "base/release.h"

namespace larch::wire {

Introduction Introduction::of_this_process() {
  std::array<char, HOST_NAME_MAX + 1> machine{};
  ::gethostname(machine.data(), machine.size());
  return {std::string(this_release()), kNewestFormat, machine.data(), static_cast<uint32_t>(::getpid())};
}

}  // namespace larch::wire

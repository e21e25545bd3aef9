#pragma once

#include <cstdint>

#include "base/time.h"

namespace larch::storage {

// A snapshot of a virtual machine holds its boot clock, but not the clocks that follow the world outside. So
// when one of those leaps ahead, the machine has stood still, and may have been put back to an earlier state.
struct OutsideClocks {
  // A live migration, or the usual step of a time service, is shorter.
  static constexpr Duration kLeap = 10s;

  Duration boot{};
  Duration wall{};
  Duration hardware{};  // The real-time clock, which the hypervisor keeps. Zero if there is none.

  // May take some milliseconds.
  static OutsideClocks read();
  bool leapt_since(const OutsideClocks& earlier) const;
};

}  // namespace larch::storage

#pragma once

namespace larch {

[[noreturn]] void broken_invariant(const char* condition, const char* file, int line);

}  // namespace larch

// For invariants, never for input. Stays on in release builds: stopping beats serving a wrong answer.
#define LARCH_CHECK(condition) \
  ((condition) ? void() : ::larch::broken_invariant(#condition, __FILE__, __LINE__))

#include "base/check.h"

#include <cstdlib>

#include "base/log.h"

namespace larch {

void broken_invariant(const char* condition, const char* file, int line) {
  log::error("broken invariant at {}:{}: {}", file, line, condition);
  std::abort();
}

}  // namespace larch

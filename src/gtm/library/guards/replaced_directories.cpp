#include "gtm/library/guards/replaced_directories.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <set>

#include "gtm/library/engine/signals.h"
#include "gtm/library/guards/gld_format.h"

namespace larch::gtm {
namespace {

decltype(&::pread) next_pread = nullptr;

// A mapping is no descriptor for the engine to close.
ssize_t read_at(int descriptor, void* buffer, size_t size, off_t offset) {
  const ssize_t count = next_pread(descriptor, buffer, size, offset);
  if (gld::body_of(buffer, count, offset).empty()) return count;
  const SignalsPostponed postponed;
  static auto& kept = *new std::set<std::pair<dev_t, ino_t>>;
  struct stat status {};
  if (::fstat(descriptor, &status) == 0 && kept.emplace(status.st_dev, status.st_ino).second)
    (void)::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, descriptor, 0);
  return count;
}

}  // namespace

void guard_replaced_directories(const Engine& engine) { next_pread = engine.redirect("pread64", read_at); }

}  // namespace larch::gtm

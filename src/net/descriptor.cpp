#include "net/descriptor.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <cerrno>

namespace larch::net {

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  // The kernel stalls a threaded process for milliseconds each time its table grows, so it grows once, now.
  constexpr rlim_t kExpectedDescriptors = 16384;
  const auto highest = static_cast<int>(std::min(limit.rlim_cur, kExpectedDescriptors) - 1);
  const Descriptor probe(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, highest));
}

size_t descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

size_t reserved_descriptors() { return descriptor_limit() / 4; }

// A new descriptor has the lowest free number, so all below it are in use.
bool is_reserved(int descriptor) { return descriptor + reserved_descriptors() >= descriptor_limit(); }

Descriptor memory_file(const char* name, size_t bytes) {
  // Past `ulimit -f`, ftruncate would also raise SIGXFSZ.
  if (rlimit limit{}; ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && bytes > limit.rlim_cur) {
    errno = EFBIG;
    return {};
  }
  Descriptor file(::memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ::ftruncate(file.get(), static_cast<off_t>(bytes)) != 0) return {};
  return file;
}

}  // namespace larch::net

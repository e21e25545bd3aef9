#include "cache/lease_table.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <system_error>

namespace larch::cache {
namespace {

void require(bool succeeded) {
  if (!succeeded)
    throw std::system_error(errno, std::generic_category(), "can't make the cache's lease table");
}

}  // namespace

LeaseTable LeaseTable::in_memory() {
  LeaseTable table;
  table.words_ = Words(new Word[kBytes / sizeof(Word)]());
  return table;
}

std::pair<LeaseTable, net::Descriptor> LeaseTable::shared() {
  net::Descriptor file(::memfd_create("larch-leases", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  require(file && ::ftruncate(file.get(), kBytes) == 0);
  LeaseTable table = map(file, PROT_READ | PROT_WRITE);
  // The mapping above is the last that can write.
  constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_FUTURE_WRITE | F_SEAL_SEAL;
  require(static_cast<bool>(table));
  if (::fcntl(file.get(), F_ADD_SEALS, kSeals) != 0) {
    throw std::system_error(errno, std::generic_category(),
                            "can't seal the cache's lease table, which needs Linux 5.1 or later");
  }
  return {std::move(table), std::move(file)};
}

LeaseTable LeaseTable::mapped(const net::Descriptor& descriptor) {
  struct stat status {};
  if (::fstat(descriptor.get(), &status) != 0 || status.st_size != kBytes) return {};
  return map(descriptor, PROT_READ);
}

LeaseTable LeaseTable::map(const net::Descriptor& descriptor, int protection) {
  void* memory = ::mmap(nullptr, kBytes, protection, MAP_SHARED, descriptor.get(), 0);
  LeaseTable table;
  if (memory == MAP_FAILED) return table;  // NOLINT(performance-no-int-to-ptr)
  table.words_ = Words(static_cast<Word*>(memory), [](Word* words) { ::munmap(words, kBytes); });
  return table;
}

}  // namespace larch::cache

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

LeaseTable::LeaseTable(Words words, size_t bytes)
    : words_(std::move(words)), room_(reinterpret_cast<char*>(words_.get()) + kBytes, bytes - kBytes) {}

LeaseTable LeaseTable::in_memory(size_t room_bytes) {
  const size_t words = (kBytes + room_bytes) / sizeof(Word);
  return {Words(new Word[words]()), words * sizeof(Word)};
}

std::pair<LeaseTable, net::Descriptor> LeaseTable::shared(size_t room_bytes) {
  const size_t bytes = kBytes + room_bytes;
  net::Descriptor file = net::memory_file("larch-leases", bytes);
  require(static_cast<bool>(file));
  LeaseTable table = map(file, bytes, PROT_READ | PROT_WRITE);
  // The mapping above is the last that can write.
  constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_FUTURE_WRITE | F_SEAL_SEAL;
  require(static_cast<bool>(table));
  table.words_[kLayoutWord] = kLayout;
  if (::fcntl(file.get(), F_ADD_SEALS, kSeals) != 0) {
    throw std::system_error(errno, std::generic_category(),
                            "can't seal the cache's lease table, which needs Linux 5.1 or later");
  }
  return {std::move(table), std::move(file)};
}

LeaseTable LeaseTable::mapped(const net::Descriptor& descriptor) {
  struct stat status {};
  if (::fstat(descriptor.get(), &status) != 0 || std::cmp_less(status.st_size, kBytes)) return {};
  LeaseTable table = map(descriptor, static_cast<size_t>(status.st_size), PROT_READ);
  return table && table.words_[kLayoutWord] == kLayout ? table : LeaseTable{};
}

LeaseTable LeaseTable::map(const net::Descriptor& descriptor, size_t bytes, int protection) {
  void* memory = ::mmap(nullptr, bytes, protection, MAP_SHARED, descriptor.get(), 0);
  if (memory == MAP_FAILED) return {};      // NOLINT(performance-no-int-to-ptr)
  ::madvise(memory, bytes, MADV_DONTDUMP);  // One program's core must not hold everybody's charts.
  return {Words(static_cast<Word*>(memory), [bytes](Word* words) { ::munmap(words, bytes); }), bytes};
}

}  // namespace larch::cache

#include "net/rings.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <stdexcept>

#include "base/prefetch.h"

namespace larch::net {
namespace {

constexpr size_t kPageBytes = 4096;
// An offer of any other is passed over, and the frames stay on the socket.
constexpr uint64_t kLayout = 1;

using Word = std::atomic<uint64_t>;
static_assert(Word::is_always_lock_free);

size_t bytes_between(uint64_t read, uint64_t written) {
  if (written - read > Rings::kRingBytes) throw std::runtime_error("the peer has damaged the shared memory");
  return written - read;
}

bool take_wish(Word& wish) { return wish != 0 && wish.exchange(0) != 0; }

}  // namespace

// One end stores its wish and then loads the position; the other stores the position and then loads the wish.
// All four are sequentially consistent, so at least one end sees the other's store, and no wake-up is lost.
struct Rings::Lane {
  alignas(kCacheLineBytes) Word written;
  alignas(kCacheLineBytes) Word read;
  alignas(kCacheLineBytes) Word reader_wants_bell;
  alignas(kCacheLineBytes) Word writer_wants_bell;
};

// The arrays are indexed by the end that writes.
struct Rings::Memory {
  std::array<Lane, 2> lanes;
  Word layout;
  alignas(kPageBytes) std::array<std::array<char, kRingBytes>, 2> bytes;
};

std::optional<std::pair<Rings, Descriptor>> Rings::make() {
  Descriptor file = memory_file("larch-rings", sizeof(Memory));
  if (!file || ::fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return std::nullopt;
  }
  std::optional<Rings> rings = map(file, 0);
  if (!rings) return std::nullopt;
  rings->memory_->layout = kLayout;
  return std::pair(std::move(*rings), std::move(file));
}

std::optional<Rings> Rings::join(const Descriptor& descriptor) {
  const int seals = ::fcntl(descriptor.get(), F_GET_SEALS);
  if (seals < 0 || (seals & F_SEAL_SHRINK) == 0) return std::nullopt;
  struct stat status {};
  if (::fstat(descriptor.get(), &status) != 0 || status.st_size != sizeof(Memory)) return std::nullopt;
  std::optional<Rings> rings = map(descriptor, 1);
  return rings && rings->memory_->layout == kLayout ? std::move(rings) : std::nullopt;
}

std::optional<Rings> Rings::map(const Descriptor& descriptor, size_t end) {
  void* address = ::mmap(nullptr, sizeof(Memory), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
  if (address == MAP_FAILED) return std::nullopt;  // NOLINT(performance-no-int-to-ptr)
  ::madvise(address, sizeof(Memory), MADV_DONTFORK);
  const auto unmap = [owner = ::getpid()](Memory* memory) {
    if (::getpid() == owner) ::munmap(memory, sizeof(Memory));  // A child may have reused the addresses.
  };
  return Rings({static_cast<Memory*>(address), unmap}, end);
}

Rings::Lane& Rings::out() const { return memory_->lanes[end_]; }

Rings::Lane& Rings::in() const { return memory_->lanes[1 - end_]; }

size_t Rings::write(std::string_view bytes) {
  if (bytes.empty()) return 0;
  bytes = bytes.substr(0, kRingBytes - bytes_between(out().read, written_));
  if (bytes.empty()) return 0;
  char* ring = memory_->bytes[end_].data();
  const size_t start = written_ % kRingBytes;
  const size_t before_wrap = bytes.copy(ring + start, kRingBytes - start);
  bytes.copy(ring, kRingBytes, before_wrap);
  out().written = written_ += bytes.size();
  owes_bell_ |= take_wish(out().reader_wants_bell);
  return bytes.size();
}

void Rings::read(std::string& out) {
  const size_t size = bytes_between(read_, in().written);
  const char* ring = memory_->bytes[1 - end_].data();
  const size_t start = read_ % kRingBytes;
  const size_t before_wrap = std::min(size, kRingBytes - start);
  out.append(ring + start, before_wrap).append(ring, size - before_wrap);
  in().read = read_ += size;
  owes_bell_ |= take_wish(in().writer_wants_bell);
}

bool Rings::has_input() const { return in().written != read_; }

bool Rings::has_room() const { return written_ - out().read != kRingBytes; }

void Rings::want_bell(bool for_input, bool for_room) {
  in().reader_wants_bell = for_input ? 1 : 0;
  out().writer_wants_bell = for_room ? 1 : 0;
}

}  // namespace larch::net

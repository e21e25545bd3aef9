// For LD_PRELOAD. It serves phantoms, and counts and delays every read of a table that bypasses the page
// cache. PHANTOM_FOLDER has the moulds, and a file `disk` of two 64-bit numbers: the count, and the delay in
// microseconds.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <span>
#include <thread>
#include <vector>

#include "phantoms.h"

namespace larch::phantoms {
namespace {

std::span<char> map_file(const std::string& path) {
  const int file = open(path.c_str(), O_RDWR | O_CLOEXEC);
  const auto size = static_cast<size_t>(lseek(file, 0, SEEK_END));
  void* bytes = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (bytes == MAP_FAILED) std::abort();
  close(file);
  return {static_cast<char*>(bytes), size};
}

class Mould {
 public:
  Mould(std::span<char> bytes, std::string_view marker)
      : bytes_(bytes.data(), bytes.size()), width_(marker.size()) {
    for (size_t at = bytes_.find(marker); at != std::string_view::npos; at = bytes_.find(marker, at + 1))
      marks_.push_back(at);
  }

  bool has_made(const struct stat& file) const {
    return file.st_blocks == 0 && static_cast<size_t>(file.st_size) == bytes_.size();
  }

  size_t read(int64_t number, size_t offset, std::span<char> into) const {
    const size_t size = bytes_.copy(into.data(), into.size(), std::min(offset, bytes_.size()));
    std::string digits = std::to_string(number);
    digits.insert(0, width_ - digits.size(), '0');
    for (auto mark = std::ranges::lower_bound(marks_, offset - std::min(offset, width_));
         mark != marks_.end() && *mark < offset + size; ++mark) {
      for (size_t at = std::max(*mark, offset); at < std::min(*mark + width_, offset + size); ++at)
        into[at - offset] = digits[at - *mark];
    }
    return size;
  }

 private:
  std::string_view bytes_;
  size_t width_;
  std::vector<size_t> marks_;
};

struct Disk {
  struct Shared {
    std::atomic<uint64_t> reads;
    std::atomic<uint64_t> delay;
  };

  explicit Disk(const std::string& folder)
      : shared(*static_cast<Shared*>(static_cast<void*>(map_file(folder + "/disk").data()))) {
    for (size_t height = 0; height < kHeights; ++height)
      moulds.emplace_back(map_file(mould_path(folder, height)), marker_at(height));
  }

  Shared& shared;
  std::vector<Mould> moulds;
};

int64_t& reads_of_thread() {
  thread_local int64_t reads = 0;
  return reads;
}

ssize_t read_at(int descriptor, std::span<char> into, off_t offset) {
  static const Disk* const kDisk = new Disk(std::getenv("PHANTOM_FOLDER"));
  if ((fcntl(descriptor, F_GETFL) & (O_DIRECT | O_ACCMODE)) == O_DIRECT) {
    ++kDisk->shared.reads;
    ++reads_of_thread();
    std::this_thread::sleep_for(std::chrono::microseconds(kDisk->shared.delay.load()));
  }
  struct stat file {};
  fstat(descriptor, &file);
  for (const Mould& mould : kDisk->moulds) {
    if (mould.has_made(file)) return static_cast<ssize_t>(mould.read(file.st_mtime, offset, into));
  }
  return syscall(SYS_pread64, descriptor, into.data(), into.size(), offset);
}

}  // namespace
}  // namespace larch::phantoms

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* into, size_t size, off_t offset) {
  return larch::phantoms::read_at(descriptor, {static_cast<char*>(into), size}, offset);
}

extern "C" ssize_t pread64(int descriptor, void* into, size_t size, off_t offset) {
  return pread(descriptor, into, size, offset);
}

// RocksDB syncs each table that it takes in.
extern "C" int fdatasync(int descriptor) {
  struct stat file {};
  fstat(descriptor, &file);
  return file.st_blocks == 0 && file.st_size > 0 ? 0 : static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

// By this a server learns that its reads reach a disk.
extern "C" int getrusage(int who, rusage* usage) {
  const auto code = static_cast<int>(syscall(SYS_getrusage, who, usage));
  usage->ru_inblock += larch::phantoms::reads_of_thread();
  return code;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

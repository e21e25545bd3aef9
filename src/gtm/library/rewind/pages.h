#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>

namespace larch::gtm::rewind {

inline constexpr size_t kPage = 4096;
using Memory = std::span<uint8_t>;

constexpr size_t round_up(size_t size, size_t unit) { return (size + unit - 1) / unit * unit; }
inline bool contains(Memory memory, const void* address) {
  return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(memory.data()) < memory.size();
}
// Throws std::system_error, with errno, unless the call succeeded.
void expect(bool succeeded, const char* call);

// Knows which pages of a private mapping of a file have been written, and so are copies. Everything takes
// whole pages, and throws std::system_error.
class WrittenPages {
 public:
  virtual ~WrittenPages() = default;

  virtual void watch(Memory newly_mapped) = 0;
  virtual void list(Memory memory, const std::function<void(Memory)>& found) = 0;
  // Frees the copies, so that the file shows through again.
  virtual void discard(Memory memory) = 0;
};

// The quickest way that this kernel allows, unless $larch_gtm_image is `tracked` or `compared`.
std::unique_ptr<WrittenPages> find_written_pages();

}  // namespace larch::gtm::rewind

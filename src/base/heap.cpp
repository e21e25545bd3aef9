#include "base/heap.h"

#include <cstdint>

extern "C" [[gnu::weak]] int mallctl(const char* name, void* value, size_t* size, void* next,
                                     size_t next_size);

namespace larch {
namespace {

bool set(const char* name, auto value) {
  return mallctl != nullptr && mallctl(name, nullptr, nullptr, &value, sizeof value) == 0;
}

}  // namespace

std::optional<size_t> heap_bytes() {
  if (!set("epoch", uint64_t{1})) return std::nullopt;  // That refreshes the counts.
  size_t bytes = 0;
  size_t size = sizeof bytes;
  return mallctl("stats.allocated", &bytes, &size, nullptr, 0) == 0 ? std::optional(bytes) : std::nullopt;
}

void keep_trimming_heap() {
  if (set("max_background_threads", size_t{1})) set("background_thread", true);
}

}  // namespace larch

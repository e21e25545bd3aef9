// A run makes thousands of short strings, and frees them all at its end. libc keeps only seven of each size
// at hand, and so spent an eighth of the library's time joining and splitting them.
#include "gtm/library/rewind/spare_blocks.h"

#include <malloc.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <new>
#include <utility>

namespace larch::gtm {
namespace {

// libc's blocks hold 8 bytes more than a multiple of this.
constexpr size_t kGrain = 16;
constexpr size_t kSlack = 8;
constexpr size_t kMostSpareBytes = 1 << 20;

struct Block {
  Block* next;
};
struct Spares {
  std::array<Block*, 16> by_grains;
  size_t bytes;
};
[[gnu::tls_model("initial-exec")]] thread_local Spares* spares = nullptr;

}  // namespace

void renew_spare_blocks() {
  static Spares of_engine;
  for (Block* block : std::exchange(of_engine, {}).by_grains) {
    while (block != nullptr) std::free(std::exchange(block, block->next));
  }
  spares = &of_engine;
}

}  // namespace larch::gtm

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
using namespace larch::gtm;  // NOLINT(google-build-using-namespace)

void* operator new(size_t size) {
  const size_t grains = (std::max(size, kGrain) - kSlack - 1) / kGrain + 1;
  if (spares != nullptr && grains < spares->by_grains.size() && spares->by_grains[grains] != nullptr) {
    spares->bytes -= grains * kGrain;
    return std::exchange(spares->by_grains[grains], spares->by_grains[grains]->next);
  }
  if (void* block = std::malloc(size)) return block;
  throw std::bad_alloc();
}

void operator delete(void* block) noexcept {
  const size_t grains = (::malloc_usable_size(block) - kSlack) / kGrain;
  if (spares == nullptr || grains == 0 || grains >= spares->by_grains.size() ||
      spares->bytes >= kMostSpareBytes)
    return std::free(block);
  spares->bytes += grains * kGrain;
  spares->by_grains[grains] = new (block) Block{spares->by_grains[grains]};
}

void operator delete(void* block, size_t /*size*/) noexcept { operator delete(block); }
#endif

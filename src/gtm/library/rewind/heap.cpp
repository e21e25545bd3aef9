#include "gtm/library/rewind/heap.h"

#include <sys/mman.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>

#include "base/planted.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/rewind/arena.h"
#include "gtm/library/rewind/settle.h"

namespace larch::gtm::rewind {
namespace {

constexpr size_t kHeader = 16;  // It holds a block's whole size, and keeps the alignment.
constexpr size_t kLargestBlock = size_t{1} << 40;
// The image may double after the start, and grow by this besides, before the owner is told.
constexpr size_t kFreeGrowth = 64 << 20;
// A freed block of this size goes back to the system. The engine's passing buffers are smaller.
constexpr size_t kLargeBlock = 4 << 20;

Image* heap_image = nullptr;
void (*on_first_use)() = nullptr;

// At the start of the image's part for them, followed by the arenas' nodes.
class Books final : std::pmr::memory_resource {
 public:
  Arena& of(Image::Part part) { return part == Image::kCode ? code_ : heap_; }

 private:
  union Node {
    Node* next_free;
    std::array<uint64_t, 6> bytes;
  };

  void* do_allocate(size_t size, size_t /*alignment*/) override {
    if (size > sizeof(Node)) throw std::bad_alloc();
    if (free_ != nullptr) return std::exchange(free_, free_->next_free);
    if (!heap_image->extend(Image::kBooks, used_ += sizeof(Node))) throw std::bad_alloc();
    return &heap_image->room(Image::kBooks)[used_ - sizeof(Node)];
  }
  void do_deallocate(void* node, size_t /*size*/, size_t /*alignment*/) override {
    free_ = new (node) Node{free_};
  }
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  size_t used_ = sizeof(Books);
  Node* free_ = nullptr;
  Arena heap_{this};
  Arena code_{this};
};
Books* books = nullptr;

// What must wait until there is no checkpoint.
class Pending final : public State {
 public:
  bool allows_growth(size_t by) const {
    return !size_at_start_ || heap_image->size() + by <= 2 * *size_at_start_ + kFreeGrowth ||
           planted(Bug::rewind_allows_any_growth);
  }

  void release(Image::Part part, size_t start, size_t size) {
    if (!size_at_start_) return heap_image->release(heap_image->room(part).subspan(start, size));
    if (count_ < freed_.size()) freed_[count_++] = {part, start, size};
  }

  void save() override { size_at_start_ = heap_image->size(); }
  void restore() override {}
  void drop() override {
    size_at_start_.reset();
    for (const auto [part, start, size] : std::span(freed_).first(std::exchange(count_, 0))) {
      if (books->of(part).is_free(start, size)) release(part, start, size);
    }
  }

 private:
  struct Block {
    Image::Part part;
    size_t start, size;
  };

  std::optional<size_t> size_at_start_;
  std::array<Block, 16> freed_{};  // Any more keep their memory.
  size_t count_ = 0;
};
Pending pending;

// The library can't go back from a fault of its own, so a recursion in the engine must fill the stack first.
[[gnu::noinline]] void probe_stack() {
  volatile char room[32 << 10];  // NOLINT(modernize-avoid-c-arrays)
  room[0] = 0;
  (void)room[0];
}

uint8_t* take(Image::Part part, size_t size) {
  if (has_checkpoint()) probe_stack();
  const SignalsPostponed postponed;
  if (on_first_use != nullptr) std::exchange(on_first_use, nullptr)();
  Arena& arena = books->of(part);
  std::optional<size_t> start = arena.take(size);
  if (!start) {
    if (!pending.allows_growth(size)) settle(Cause::memory, "malloc");
    if (!heap_image->extend(part, arena.size_for(size))) {
      settle(Cause::memory, "malloc");
      return nullptr;
    }
    arena.grow(arena.size_for(size));
    start = arena.take(size);
  }
  return &heap_image->room(part)[start.value()];
}

void give_back(Image::Part part, void* block, size_t size) {
  if (has_checkpoint()) probe_stack();
  const SignalsPostponed postponed;
  const size_t start = static_cast<uint8_t*>(block) - heap_image->room(part).data();
  books->of(part).give_back(start, size);
  if (size >= kLargeBlock) pending.release(part, start, size);
}

size_t& header_of(void* block) { return *reinterpret_cast<size_t*>(static_cast<uint8_t*>(block) - kHeader); }

// Such as one that realpath() returned.
bool is_libcs(void* block) { return block != nullptr && !contains(heap_image->room(Image::kHeap), block); }

void* allocate(size_t wanted) noexcept {
  const size_t size = kHeader + round_up(wanted, kHeader);
  uint8_t* start = wanted < kLargestBlock ? take(Image::kHeap, size) : nullptr;
  if (start == nullptr) {
    errno = ENOMEM;
    return nullptr;
  }
  header_of(start + kHeader) = size;
  return start + kHeader;
}

void* allocate_blank(size_t count, size_t each) noexcept {
  size_t size = 0;
  void* block = allocate(__builtin_mul_overflow(count, each, &size) ? kLargestBlock : size);
  return block != nullptr ? std::memset(block, 0, size) : nullptr;
}

void deallocate(void* block) noexcept {
  if (is_libcs(block)) {
    barrier("free");
    std::free(block);
  } else if (block != nullptr) {
    give_back(Image::kHeap, &header_of(block), header_of(block));
  }
}

void* reallocate(void* old, size_t size) noexcept {
  if (is_libcs(old)) {
    barrier("realloc");
    return std::realloc(old, size);
  }
  void* block = allocate(size);
  if (block == nullptr || old == nullptr) return block;
  std::memcpy(block, old, std::min(size, header_of(old) - kHeader));
  deallocate(old);
  return block;
}

decltype(&::mmap) next_map = nullptr;
decltype(&::munmap) next_unmap = nullptr;

void* map(void* place, size_t size, int protection, int flags, int file, off_t offset) noexcept {
  if (flags != (MAP_PRIVATE | MAP_ANONYMOUS) || protection != (PROT_READ | PROT_WRITE | PROT_EXEC) ||
      size == 0 || size >= kLargestBlock)
    return next_map(place, size, protection, flags, file, offset);
  if (void* block = take(Image::kCode, round_up(size, kPage))) return std::memset(block, 0, size);
  errno = ENOMEM;
  return MAP_FAILED;
}

int unmap(void* block, size_t size) noexcept {
  if (!contains(heap_image->room(Image::kCode), block)) return next_unmap(block, size);
  give_back(Image::kCode, block, round_up(size, kPage));
  return 0;
}

}  // namespace

void serve_memory(const Engine& engine, Image& this_image, void (*first_use)()) {
  heap_image = &this_image;
  on_first_use = first_use;
  if (!heap_image->extend(Image::kBooks, sizeof(Books))) throw std::bad_alloc();
  books = new (heap_image->room(Image::kBooks).data()) Books;
  keep(pending);
  engine.redirect("malloc", allocate);
  engine.redirect("free", deallocate);
  if (engine.has_import("calloc")) engine.redirect("calloc", allocate_blank);
  if (engine.has_import("realloc")) engine.redirect("realloc", reallocate);
  next_map = engine.redirect("mmap64", map);
  next_unmap = engine.redirect("munmap", unmap);
}

}  // namespace larch::gtm::rewind

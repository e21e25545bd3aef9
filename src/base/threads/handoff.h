#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/prefetch.h"

namespace larch {

// A queue from one thread to one other, in which neither ever waits. Items are made and used in place, and
// become visible in batches, so the threads share one word a batch. The bound is the caller's.
template <class Item>
class Handoff {
 public:
  Handoff() = default;
  Handoff(const Handoff&) = delete;
  Handoff& operator=(const Handoff&) = delete;
  ~Handoff() {
    publish();
    take(SIZE_MAX, [](Item& /*item*/) {});
    for (Chunk* chunk = std::exchange(tail_->next, nullptr); chunk != nullptr;)
      delete std::exchange(chunk, chunk->next);
  }

  // The giver's calls.
  template <class... Parts>
  void add(Parts&&... parts) {
    new (&tail_->slots[added_ % kInChunk].item) Item{std::forward<Parts>(parts)...};
    if (++added_ % kInChunk == 0) move_tail();
  }
  // Returns whether there was anything new.
  bool publish() {
    if (std::exchange(last_published_, added_) == added_) return false;
    published_ = added_;
    return true;
  }

  // The taker's call. Returns how many it took. An item whose use throws is gone too.
  template <class Use>
  size_t take(size_t most, const Use& use) {
    const size_t count = std::min<uint64_t>(most, published_ - taken_);
    const auto pop = [this](Item* item) {
      std::destroy_at(item);
      if (++taken_ % kInChunk != 0) return;
      head_ = head_->next;
      chunks_emptied_.store(taken_ / kInChunk, std::memory_order_release);
    };
    for (size_t left = count; left > 0; --left) {
      const std::unique_ptr<Item, decltype(pop)> item(&head_->slots[taken_ % kInChunk].item, pop);
      if (left > kAhead) prefetch(&slot_ahead(), sizeof(Item));
      use(*item);
    }
    return count;
  }
  bool has_any() const { return published_ != taken_; }

 private:
  static constexpr size_t kInChunk = 16;
  static constexpr size_t kAhead = 2;
  static constexpr size_t kMostSpareChunks = 64;

  union Slot {
    Slot() {}   // NOLINT(modernize-use-equals-default): those would be deleted.
    ~Slot() {}  // NOLINT(modernize-use-equals-default)
    Item item;
  };
  // They form a ring, in which the spare ones follow the tail.
  struct Chunk {
    Chunk* next = this;
    std::array<Slot, kInChunk> slots;
  };

  const Slot& slot_ahead() const {
    const size_t place = taken_ % kInChunk + kAhead;
    return place < kInChunk ? head_->slots[place] : head_->next->slots[place - kInChunk];
  }

  void move_tail() {
    const size_t in_use = added_ / kInChunk - chunks_emptied_.load(std::memory_order_acquire);
    for (; chunks_ > in_use + kMostSpareChunks; --chunks_)
      delete std::exchange(tail_->next, tail_->next->next);
    if (chunks_ == in_use) {
      auto* fresh = new Chunk;
      fresh->next = std::exchange(tail_->next, fresh);
      ++chunks_;
    }
    tail_ = tail_->next;
  }

  alignas(kCacheLineBytes) Chunk* tail_ = new Chunk;
  size_t chunks_ = 1;
  uint64_t added_ = 0;
  uint64_t last_published_ = 0;
  alignas(kCacheLineBytes) std::atomic<uint64_t> published_ = 0;
  std::atomic<uint64_t> chunks_emptied_ = 0;
  alignas(kCacheLineBytes) Chunk* head_ = tail_;
  uint64_t taken_ = 0;
};

}  // namespace larch

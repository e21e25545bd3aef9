#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <vector>

#include "base/prefetch.h"
#include "state/store.h"
#include "storage/hot_copy.h"

namespace larch::storage {

struct HotOptions {
  uint64_t memory_bytes = 256 << 20;
  size_t largest_subtree = 192 << 10;
  int reads_before_copy = 4;
};

// Keeps copies of the small subtrees ^NAME(subscript) that are read most, since a seek in RocksDB costs
// twenty times a search in one array. It is for what agents can't cache because it is written too often.
//
// A write marks the slots of its subtrees while it goes below, then patches their copies. Meanwhile readers
// of what it changes go below too, so they never wait for it and never see a copy that is behind.
class HotStore final : public state::Store {
 public:
  HotStore(state::Store& below, const HotOptions& options);

  std::optional<std::string> get(std::string_view key) override;
  std::unique_ptr<Cursor> cursor(Span span) override;
  void write(const state::Changes& changes) override;
  state::Bookmark bookmark() override { return below_.bookmark(); }
  Index durable_index() override { return below_.durable_index(); }
  void start_flush() override { below_.start_flush(); }
  std::shared_ptr<Reader> pin(state::Grip grip) override { return below_.pin(grip); }

  uint64_t bytes() const { return bytes_; }

 private:
  // Serves every subtree that hashes to it, and holds a copy of at most one.
  struct alignas(kCacheLineBytes) Slot {
    std::mutex mutex;  // Guards the rest, and patches of the copy.
    std::shared_ptr<HotCopy> copy;
    uint32_t version = 0;  // Odd during a write to any of its subtrees.

    // With a copy, its reads less the cost of its patches and the reads of rivals. Without, reads so far.
    int16_t worth = 0;
  };

  // `is_touched` says whether the write in progress changes what is to be read.
  template <class IsTouched>
  std::optional<HotCopy::Reading> begin_reading(std::string_view root, IsTouched is_touched);
  std::optional<HotCopy::Reading> make_copy(std::string_view root, Slot& slot,
                                            std::unique_lock<std::mutex>& lock);
  void set_copy(Slot& slot, std::shared_ptr<HotCopy> copy);
  void evict();
  void patch(Slot& slot, const state::Changes& changes);

  size_t slot_of(std::string_view root) const;
  size_t global_of(std::string_view key) const;

  state::Store& below_;
  const HotOptions options_;
  std::vector<Slot> slots_;
  const state::Changes* writing_ = nullptr;  // Good while one holds the mutex of a slot whose version is odd.
  // By a hash of the global's name. Odd during a write that clears more than one of its subtrees.
  std::array<std::atomic<uint32_t>, 1024> global_versions_{};
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<size_t> hand_ = 0;
};

}  // namespace larch::storage

#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <vector>

#include "cache/range.h"
#include "state/store.h"

namespace larch::storage {

struct HotOptions {
  uint64_t memory_bytes = 256 << 20;
  size_t largest_subtree = 192 << 10;
  int reads_before_copy = 4;
};

// Keeps copies of the small subtrees ^NAME(subscript) that are read most, since a seek in RocksDB costs
// twenty times a search in one array. It is for what agents can't cache because it is written too often.
//
// A write locks the slots of its subtrees while it goes below, then patches their copies. Meanwhile readers
// go below too, so they never wait for it and never see a copy that is behind.
class HotStore final : public state::Store {
 public:
  HotStore(state::Store& below, const HotOptions& options);

  std::optional<std::string> get(std::string_view key) override;
  std::unique_ptr<Cursor> cursor(Span span) override;
  void write(const state::Changes& changes) override;
  state::Bookmark bookmark() override { return below_.bookmark(); }
  Index durable_index() override { return below_.durable_index(); }
  void start_flush() override { below_.start_flush(); }
  std::shared_ptr<Reader> pin() override { return below_.pin(); }

  uint64_t bytes() const { return bytes_; }

 private:
  using Copy = std::shared_ptr<const cache::Range>;
  // Serves every subtree that hashes to it, and holds a copy of at most one.
  struct Slot {
    Copy copy;
    uint32_t version = 0;         // Odd during a write to any of its subtrees.
    uint32_t global_version = 0;  // When the copy was read.
    // With a copy, its reads less the cost of its patches and the reads of rivals. Without, reads so far.
    int16_t worth = 0;
  };
  struct Patch {
    size_t slot = 0;
    Copy before;
    Copy after;
    int cost = 0;
  };

  Copy copy_for_read(std::string_view root);
  Copy read_subtree(std::string_view root);
  void set_copy(Slot& slot, Copy copy);
  void evict();
  Copy patched(Copy copy, const state::Changes& changes, int worth, int& cost) const;

  size_t slot_of(std::string_view root) const;
  std::mutex& mutex_of(size_t slot) { return mutexes_[slot % mutexes_.size()]; }
  size_t global_of(std::string_view key) const;

  state::Store& below_;
  const HotOptions options_;
  std::vector<Slot> slots_;
  std::array<std::mutex, 1024> mutexes_;
  // By a hash of the global's name. Odd during a write that clears more than one of its subtrees.
  std::array<std::atomic<uint32_t>, 1024> global_versions_{};
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<size_t> hand_ = 0;
};

}  // namespace larch::storage

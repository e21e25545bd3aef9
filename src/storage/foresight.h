#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "base/time.h"
#include "state/store.h"

namespace larch::storage {

// Keeps the small values that other threads have read ahead of the writing thread, each until it is written.
// A get in RocksDB's files costs that thread as much as ten sets, even when the blocks are in memory.
class Foresight final : public state::Store {
 public:
  // Reads the same store on any thread, and keeps what its gets find until that entry is written.
  class Scout final : public Reader {
   public:
    Scout(Foresight& owner, Index entry) : owner_(owner), entry_(entry) {}
    std::optional<std::string> get(std::string_view key) override { return owner_.foresee(key, entry_); }
    std::unique_ptr<Cursor> cursor(Span span) override { return owner_.cursor(std::move(span)); }

   private:
    Foresight& owner_;
    const Index entry_;
  };

  explicit Foresight(state::Store& below, size_t most_values = 1 << 15)
      : below_(below), most_values_(most_values) {}

  std::optional<std::string> get(std::string_view key) override;
  std::unique_ptr<Cursor> cursor(Span span) override { return below_.cursor(std::move(span)); }
  void write(const state::Changes& changes) override;
  state::Bookmark bookmark() override { return below_.bookmark(); }
  Index durable_index() override { return below_.durable_index(); }
  void start_flush() override { below_.start_flush(); }
  std::shared_ptr<Reader> pin(state::Grip grip) override { return below_.pin(grip); }

  // The writing thread's call: what its own gets have spent below since the last call.
  Duration take_time_unforeseen() { return std::exchange(time_unforeseen_, {}); }

 private:
  // It is here from before its read begins, so that a write that crosses the read removes it.
  struct Sighting {
    Index entry;
    std::thread::id reader;  // None once `value` is known.
    std::optional<std::string> value;
  };

  std::optional<std::string> foresee(std::string_view key, Index entry);

  state::Store& below_;
  const size_t most_values_;
  std::atomic<std::thread::id> writer_;
  Duration time_unforeseen_{};
  std::mutex mutex_;  // Guards the rest.
  absl::btree_map<std::string, Sighting> sightings_;
  const state::Changes* writing_ = nullptr;
  Index written_;
  uint64_t writes_ = 0;
};

}  // namespace larch::storage

#pragma once

#include <memory>
#include <mutex>

#include "state/store.h"

namespace larch::state {

// A Store for tests and the simulator. Versions share their nodes, so a pin, a copy and a crash cost O(1).
class MemoryStore final : public Store {
 public:
  MemoryStore() = default;
  // Both get the other's contents and its durable point. Pins and cursors stay as they were.
  MemoryStore(const MemoryStore& other);
  MemoryStore& operator=(const MemoryStore& other);
  ~MemoryStore() override = default;

  std::optional<std::string> get(std::string_view key) override;
  std::unique_ptr<Cursor> cursor(Span span) override;
  void write(const Changes& changes) override;
  Bookmark bookmark() override;
  Index durable_index() override;
  // Finishes at once.
  void start_flush() override;
  std::shared_ptr<Reader> pin(Grip grip) override;
  size_t room_for_views() const override { return room_for_views_; }
  void set_room_for_views(size_t bytes) { room_for_views_ = bytes; }

  // Goes back to the last start_flush().
  void crash();

  struct Node;

 private:
  struct Version {
    std::shared_ptr<const Node> root;
    Bookmark bookmark;
  };

  std::shared_ptr<const Node> root() const;

  size_t room_for_views_ = SIZE_MAX;
  mutable std::mutex mutex_;
  Version latest_;   // Guarded by mutex_.
  Version durable_;  // Likewise.
};

}  // namespace larch::state

#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "tree/reader.h"
#include "tree/sorted_nodes.h"

namespace larch::storage {

// The nodes of one subtree, patched in place: a new node goes at the end of the buffer, and only the list of
// starts is kept in order. The owner must keep patches apart from Readings.
class HotCopy {
 public:
  // While one lasts, is_being_read() is true. It may end on any thread, without the owner's lock.
  class Reading {
   public:
    explicit Reading(std::shared_ptr<HotCopy> copy) : copy_(std::move(copy)) { ++copy_->readings_; }
    Reading(Reading&&) = default;
    ~Reading() {
      if (copy_) --copy_->readings_;
    }
    const HotCopy* operator->() const { return copy_.get(); }

   private:
    std::shared_ptr<HotCopy> copy_;
  };

  // Null if the subtree has more than `most_bytes`. The stamp is the owner's note of when it was read.
  static std::shared_ptr<HotCopy> read(Reader& store, std::string_view root, size_t most_bytes,
                                       uint32_t stamp);
  std::shared_ptr<HotCopy> clone() const;

  const std::string& root() const { return root_; }
  uint32_t stamp() const { return stamp_; }
  SortedNodes nodes() const { return {buffer_, starts_}; }
  size_t bytes() const;  // Of memory.
  bool is_being_read() const { return readings_ > 0; }

  void clear(const Span& span);
  void put(std::string_view key, const std::optional<std::string>& value);

 private:
  void append(const NodeView& node, size_t position);
  void repack(size_t more_bytes);

  std::atomic<int> readings_ = 0;
  uint32_t stamp_ = 0;
  std::string root_;
  std::string buffer_;
  std::vector<uint32_t> starts_;
};

}  // namespace larch::storage

#pragma once

#include <deque>
#include <vector>

#include "storage/log/log_format.h"

namespace larch::storage {

// Which frame holds each entry of the log. It follows the frames, as they are written or read back.
class LogIndex {
 public:
  struct Run {
    Index first;  // These entries of the frame still count.
    Index last;
    uint64_t segment = 0;
    Extent extent;
  };

  // Throws Damaged if the frame would leave a hole.
  void add(const Frame& frame, uint64_t segment, Extent extent);

  consensus::EntryId start() const { return start_; }
  // Later than the entry after start() only if frames are missing.
  Index first() const { return runs_.empty() ? start_.index + 1 : runs_.front().first; }
  Index last() const { return runs_.empty() ? start_.index : runs_.back().last; }
  // The oldest segment that holds an entry.
  std::optional<uint64_t> first_segment() const;
  // Frames of one segment that hold the entries from `first` on: at least one, and about `most_bytes`.
  std::vector<Run> locate(Index first, Index last, uint64_t most_bytes) const;

 private:
  consensus::EntryId start_;
  std::deque<Run> runs_;
};

}  // namespace larch::storage

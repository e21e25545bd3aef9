#pragma once

#include <deque>
#include <map>
#include <vector>

#include "storage/log/log_format.h"

namespace larch::storage {

// The entries of one segment that the log's start has passed, so that they are committed.
struct Passed {
  uint64_t segment = 0;
  Index first;
  Index last;
  uint64_t end = 0;  // Of the frame that has the last.

  bool has(Index index) const { return first <= index && index <= last; }
  bool operator==(const Passed&) const = default;
};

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
  std::optional<Passed> find_passed(Index index) const;
  std::optional<Passed> take_passed(uint64_t segment);

 private:
  void pass(const Run& run);

  consensus::EntryId start_;
  std::deque<Run> runs_;
  std::map<uint64_t, Passed>
      passed_;                  // By segment. Of one in which the log restarted, only the last stretch.
  bool has_restarted_ = false;  // Since an entry last passed.
};

// Both take a result of locate() that is not empty. `bytes` are that extent's. Throws Damaged.
Extent extent_of(const std::vector<LogIndex::Run>& runs);
std::vector<consensus::Entry> entries_in(std::string_view bytes, uint64_t salt,
                                         const std::vector<LogIndex::Run>& runs, Index first, Index last);

}  // namespace larch::storage

#include "storage/log/log_index.h"

#include <fmt/core.h>

#include <algorithm>

#include "storage/files/file.h"

namespace larch::storage {

void LogIndex::add(const Frame& frame, uint64_t segment, Extent extent) {
  start_ = frame.start;
  if (frame.restart) runs_.clear();
  while (!runs_.empty() && runs_.front().last <= start_.index) runs_.pop_front();
  if (!runs_.empty()) runs_.front().first = std::max(runs_.front().first, start_.index + 1);
  if (frame.entries.empty()) return;

  const Index first = frame.entries.front().index;
  while (!runs_.empty() && runs_.back().first >= first) runs_.pop_back();
  if (!runs_.empty()) {
    if (runs_.back().last < first - 1) {
      throw Damaged(fmt::format("the log has no entry {}", runs_.back().last.value + 1));
    }
    runs_.back().last = first - 1;
  }
  runs_.push_back({first, frame.entries.back().index, segment, extent});
}

std::optional<uint64_t> LogIndex::first_segment() const {
  return runs_.empty() ? std::nullopt : std::optional(runs_.front().segment);
}

std::vector<LogIndex::Run> LogIndex::locate(Index first, Index last, uint64_t most_bytes) const {
  std::vector<Run> found;
  if (first < this->first()) return found;
  auto run =
      std::partition_point(runs_.begin(), runs_.end(), [&](const Run& one) { return one.last < first; });
  for (; run != runs_.end() && run->first <= last; ++run) {
    const bool enough = !found.empty() && (run->segment != found[0].segment ||
                                           run->extent.end() - found[0].extent.offset > most_bytes);
    if (enough) break;
    found.push_back(*run);
  }
  return found;
}

}  // namespace larch::storage

#include "storage/log/log_index.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "storage/files/file.h"

namespace larch::storage {

void LogIndex::add(const Frame& frame, uint64_t segment, Extent extent) {
  start_ = frame.start;
  if (frame.restart) runs_.clear();
  has_restarted_ = has_restarted_ || frame.restart;
  while (!runs_.empty() && runs_.front().first <= start_.index) {
    pass(runs_.front());
    runs_.front().first = start_.index + 1;
    if (runs_.front().last <= start_.index) runs_.pop_front();
  }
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

void LogIndex::pass(const Run& run) {
  Passed& passed = passed_[run.segment];
  const bool follows_on = !std::exchange(has_restarted_, false) && passed.first;
  passed = {run.segment, follows_on ? passed.first : run.first, std::min(run.last, start_.index),
            run.extent.end()};
}

std::optional<Passed> LogIndex::find_passed(Index index) const {
  for (const auto& [segment, passed] : passed_) {
    if (passed.has(index)) return passed;
  }
  return std::nullopt;
}

std::optional<Passed> LogIndex::take_passed(uint64_t segment) {
  const auto taken = passed_.extract(segment);
  return taken ? std::optional(taken.mapped()) : std::nullopt;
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
    LARCH_CHECK(found.empty() ||
                (run->first == found.back().last + 1 && run->extent.offset >= found.back().extent.end()));
    found.push_back(*run);
  }
  return found;
}

Extent extent_of(const std::vector<LogIndex::Run>& runs) {
  LARCH_CHECK(!runs.empty() && runs.front().segment == runs.back().segment);
  return {runs.front().extent.offset, runs.back().extent.end() - runs.front().extent.offset};
}

std::vector<consensus::Entry> entries_in(std::string_view bytes, uint64_t salt,
                                         const std::vector<LogIndex::Run>& runs, Index first, Index last) {
  const Extent whole = extent_of(runs);
  if (bytes.size() < whole.size)
    throw Damaged(fmt::format("segment {} of the log has been cut short", runs.front().segment));
  std::vector<consensus::Entry> entries;
  for (const LogIndex::Run& run : runs) {
    const std::string_view frame = bytes.substr(run.extent.offset - whole.offset);
    for (consensus::Entry& entry : parse_frame(frame, salt, run.extent.offset).entries) {
      if (entry.index >= first && entry.index <= std::min(last, run.last))
        entries.push_back(std::move(entry));
    }
  }
  return entries;
}

}  // namespace larch::storage

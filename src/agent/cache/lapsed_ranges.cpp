#include "agent/cache/lapsed_ranges.h"

#include <algorithm>

namespace larch::agent {
namespace {

// A new leader hears from every agent at once, so each may waste only a little beyond what it has used.
constexpr size_t kFirstRefills = 16;
constexpr size_t kRefillsPerUse = 2;
constexpr size_t kMostRefills = 64;
constexpr size_t kLargestRange = 16 << 10;  // A larger one is a chart, whose reader has probably finished.
constexpr size_t kMostLooks = 4 * kMostRefills;

bool is_likely_to_be_read(const Holdings::Entry& entry) {
  const bool was_missed_twice = entry.refilled && !entry.wide && entry.unread_refills == 0;
  return (entry.was_read || was_missed_twice) && !entry.borrowed && !entry.origin &&
         entry.range->bytes() <= kLargestRange;
}

}  // namespace

void LapsedRanges::before_lapse(Holdings& holdings) {
  ranges_.clear();
  for (auto& [begin, entry] : holdings.ranges()) {
    if (entry.id) entry.lapsed = is_likely_to_be_read(entry);
    if (entry.lapsed) ranges_.emplace_back(entry.arrival, begin);
  }
  std::ranges::sort(ranges_);
  credit_ = kFirstRefills;
}

std::vector<std::string> LapsedRanges::on_miss(Holdings& holdings, cache::Position position) {
  std::vector<std::string> begins;
  const auto missed = holdings.ranges().find(position);
  if (missed == holdings.ranges().end() || !std::exchange(missed->second.lapsed, false)) return begins;
  earn();
  auto next =
      std::ranges::upper_bound(ranges_, std::pair(missed->second.arrival, std::string(missed->first)));
  for (size_t looks = 0; next != ranges_.end() && credit_ > 0 && looks < kMostLooks; ++next, ++looks) {
    const auto range = holdings.ranges().find({next->second});
    if (range == holdings.ranges().end() || !std::exchange(range->second.lapsed, false)) continue;
    begins.push_back(next->second);
    --credit_;
  }
  return begins;
}

void LapsedRanges::earn() { credit_ = std::min(credit_ + kRefillsPerUse, kMostRefills); }

}  // namespace larch::agent

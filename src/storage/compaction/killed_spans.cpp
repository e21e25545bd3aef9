#include "storage/compaction/killed_spans.h"

#include <algorithm>
#include <utility>

namespace larch::storage {
namespace {

// What is left waiting is at most this part of the tables that it lies in.
constexpr uint64_t kShareOfTable = 8;
// Beyond these, the stretches with the least to gain are left to the compactions that writes bring about.
constexpr size_t kMostSpans = 16'384;

}  // namespace

KilledSpans::KilledSpans(Measure measure, uint64_t table_bytes, uint64_t worth_reclaiming)
    : measure_(std::move(measure)), table_bytes_(table_bytes), worth_reclaiming_(worth_reclaiming) {}

bool KilledSpans::add(const Span& span) {
  std::string& end = ends_[span.begin];
  end = std::max(end, span.end);
  bytes_added_ += measure_(span);
  return bytes_added_ >= worth_reclaiming_ || ends_.size() > kMostSpans;
}

std::vector<KilledSpans::Stretch> KilledSpans::stretches() const {
  std::vector<Stretch> all;
  for (const auto& [begin, end] : ends_) {
    const bool has_gap = !all.empty() && all.back().around.end < begin;
    const uint64_t gap = has_gap ? measure_({all.back().around.end, begin}) : 0;
    if (all.empty() || all.back().live_bytes + gap > table_bytes_) {
      all.push_back({.around = {begin, begin}});
    } else {
      all.back().live_bytes += gap;
    }
    Stretch& last = all.back();
    last.begins.push_back(begin);
    if (end <= last.around.end) continue;
    last.killed_bytes += measure_({std::max(begin, last.around.end), end});
    last.around.end = end;
  }
  return all;
}

std::vector<std::string> KilledSpans::sweep(const std::function<bool(const Stretch&)>& compact) {
  bytes_added_ = 0;
  std::vector<Stretch> all = stretches();
  std::ranges::stable_sort(all, std::greater(), &Stretch::killed_bytes);
  const uint64_t worth = std::min(worth_reclaiming_, table_bytes_ / kShareOfTable);
  std::vector<std::string> ended;
  size_t kept = 0;
  for (Stretch& stretch : all) {
    const bool is_free = stretch.killed_bytes == 0 || (stretch.killed_bytes >= worth && compact(stretch));
    if (!is_free && kept + stretch.begins.size() <= kMostSpans / 2) {
      kept += stretch.begins.size();
      continue;
    }
    for (std::string& begin : stretch.begins) {
      ends_.erase(begin);
      ended.push_back(std::move(begin));
    }
  }
  return ended;
}

}  // namespace larch::storage

#include "storage/compaction/killed_spans.h"

#include <algorithm>
#include <utility>

namespace larch::storage {
namespace {

// What is left waiting is at most this part of the tables that it lies in.
constexpr uint64_t kShareOfTable = 8;
// Beyond these, the stretches with the least to gain are left to the compactions that writes bring about.
constexpr size_t kMostKilledSpans = 16'384;

}  // namespace

void KilledSpans::keep(const Span& span) {
  std::string& end = ends_[span.begin];
  end = std::max(end, span.end);
}

bool KilledSpans::add(const Span& span, uint64_t bytes) {
  keep(span);
  bytes_added_ += bytes;
  return bytes_added_ >= worth_reclaiming_ || ends_.size() > kMostKilledSpans;
}

std::vector<KilledSpans::Stretch> KilledSpans::stretches(Measure measure) const {
  std::vector<Stretch> all;
  for (const auto& [begin, end] : ends_) {
    const bool has_gap = !all.empty() && all.back().around.end < begin;
    const uint64_t gap = has_gap ? measure({all.back().around.end, begin}) : 0;
    if (all.empty() || all.back().live_bytes + gap > table_bytes_) {
      all.push_back({.around = {begin, begin}});
    } else {
      all.back().live_bytes += gap;
    }
    Stretch& last = all.back();
    last.spans.push_back({begin, end});
    if (end <= last.around.end) continue;
    last.killed_bytes += measure({std::max(begin, last.around.end), end});
    last.around.end = end;
  }
  return all;
}

std::vector<KilledSpans::Stretch> KilledSpans::take_worthwhile(Measure measure) {
  std::vector<Stretch> all = stretches(measure);
  ends_.clear();
  bytes_added_ = 0;
  std::ranges::stable_sort(all, std::greater(), &Stretch::killed_bytes);
  const uint64_t worth = std::min(worth_reclaiming_, table_bytes_ / kShareOfTable);
  std::vector<Stretch> worthwhile;
  for (Stretch& stretch : all) {
    if (stretch.killed_bytes == 0) {
      forget(stretch);
    } else if (stretch.killed_bytes >= worth) {
      worthwhile.push_back(std::move(stretch));
    } else {
      keep_within(kMostKilledSpans / 2, stretch);
    }
  }
  std::ranges::reverse(worthwhile);
  return worthwhile;
}

void KilledSpans::keep_within(size_t most_spans, const Stretch& stretch) {
  if (ends_.size() + stretch.spans.size() > most_spans) return forget(stretch);
  for (const Span& span : stretch.spans) keep(span);
}

// Small ones can't have taken its room.
void KilledSpans::put_back(const Stretch& stretch) { keep_within(kMostKilledSpans / 4 * 3, stretch); }

void KilledSpans::forget(const Stretch& stretch) {
  for (const Span& span : stretch.spans) forgotten_.push_back(span.begin);
}

std::vector<std::string> KilledSpans::take_forgotten() {
  std::erase_if(forgotten_, [&](const std::string& begin) { return ends_.contains(begin); });
  return std::exchange(forgotten_, {});
}

}  // namespace larch::storage

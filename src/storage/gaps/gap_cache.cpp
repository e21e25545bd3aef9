#include "storage/gaps/gap_cache.h"

#include <algorithm>

#include "base/check.h"

namespace larch::storage {
namespace {

// A span that is being filled would else turn into one useless gap between each pair of its keys.
constexpr int kMostCutsWithoutUse = 8;

template <class Iterator>
Iterator first_set(Iterator node, Iterator end) {
  return std::find_if(node, end, [](const auto& change) { return change.second.has_value(); });
}

}  // namespace

Gaps::List::const_iterator Gaps::first_ending_after(std::string_view position) const {
  return std::partition_point(gaps_.begin(), gaps_.end(),
                              [&](const auto& gap) { return gap->span.end <= position; });
}

const Span* Gaps::at(std::string_view position) const {
  const auto gap = first_ending_after(position);
  return gap != gaps_.end() && (*gap)->span.begin <= position ? use(**gap) : nullptr;
}

const Span* Gaps::before(std::string_view position) const {
  const auto gap = std::partition_point(gaps_.begin(), gaps_.end(),
                                        [&](const auto& other) { return other->span.end < position; });
  return gap != gaps_.end() && (*gap)->span.begin < position ? use(**gap) : nullptr;
}

std::vector<std::string> Gaps::ends() const {
  std::vector<std::string> ends;
  ends.reserve(gaps_.size());
  for (const auto& gap : gaps_) ends.push_back(gap->span.end);
  return ends;
}

const Span* Gaps::use(Gap& gap) const {
  gap.last_use.store(edition_, std::memory_order_relaxed);
  gap.cuts_since_use.store(0, std::memory_order_relaxed);
  return &gap.span;
}

std::shared_ptr<const Gaps> GapCache::gaps_for(const std::function<void()>& take_view) {
  MutexLock lock(mutex_);
  std::shared_ptr<const Gaps> gaps = current_;
  const uint64_t losses = losses_;
  lock.unlock();
  take_view();
  if (losses == losses_) return gaps;
  lock.lock();
  take_view();
  return current_;
}

void GapCache::begin_write(const state::Changes& changes) {
  const MutexLock lock(mutex_);
  LARCH_CHECK(writing_ == nullptr);
  writing_ = &changes;
  cut_gaps();
  if (survey_) narrow_survey();
}

void GapCache::end_write() {
  const MutexLock lock(mutex_);
  writing_ = nullptr;
}

void GapCache::cut_gaps() {
  const Gaps::List& gaps = current_->gaps_;
  const auto& nodes = writing_->nodes;
  Gaps::List kept;
  auto copied = gaps.begin();
  // Leapfrogs through the two sorted lists, so that the cost follows the shorter.
  for (auto node = first_set(nodes.begin(), nodes.end()); node != nodes.end();) {
    const auto gap = current_->first_ending_after(node->first);
    if (gap == gaps.end()) break;
    const Span& span = (*gap)->span;
    const bool hit = span.contains(node->first);
    if (hit) {
      kept.insert(kept.end(), copied, gap);
      cut(*gap, kept);
      copied = gap + 1;
    }
    node = first_set(nodes.lower_bound(hit ? span.end : span.begin), nodes.end());
  }
  if (copied == gaps.begin()) return;
  kept.insert(kept.end(), copied, gaps.end());
  ++losses_;
  publish(std::move(kept));
}

// Keeps what lies below the lowest key set in the gap, and above the highest.
void GapCache::cut(const std::shared_ptr<Gaps::Gap>& gap, Gaps::List& pieces) const {
  const auto& nodes = writing_->nodes;
  const int cuts = gap->cuts_since_use + 1;
  if (cuts > kMostCutsWithoutUse) return;
  const auto lowest = first_set(nodes.lower_bound(gap->span.begin), nodes.end());
  const auto highest = first_set(std::make_reverse_iterator(nodes.lower_bound(gap->span.end)), nodes.rend());
  LARCH_CHECK(lowest != nodes.end() && gap->span.contains(lowest->first) &&
              gap->span.contains(highest->first));
  for (const Span& piece :
       {Span{gap->span.begin, lowest->first}, Span{highest->first + '\0', gap->span.end}}) {
    if (!piece.empty()) pieces.emplace_back(new Gaps::Gap{piece, gap->last_use.load(), cuts});
  }
}

void GapCache::begin_survey(std::string position) {
  const MutexLock lock(mutex_);
  LARCH_CHECK(!survey_);
  survey_ = Survey{std::move(position), all_keys()};
  if (writing_ != nullptr) narrow_survey();
}

void GapCache::narrow_survey() {
  const auto& nodes = writing_->nodes;
  Span& untouched = survey_->untouched;
  const auto split = nodes.lower_bound(survey_->position);
  const auto above = first_set(split, nodes.end());
  if (above != nodes.end()) untouched.end = std::min(untouched.end, above->first);
  const auto below = first_set(std::make_reverse_iterator(split), nodes.rend());
  if (below != nodes.rend()) untouched.begin = std::max(untouched.begin, below->first + '\0');
}

void GapCache::end_survey(std::optional<Span> empty) {
  const MutexLock lock(mutex_);
  if (empty) {
    empty->begin = std::max(empty->begin, survey_->untouched.begin);
    empty->end = std::min(empty->end, survey_->untouched.end);
    if (!empty->empty()) add(*std::move(empty));
  }
  survey_.reset();
}

void GapCache::add(Span span) {
  const Gaps::List& old = current_->gaps_;
  auto gap = current_->first_ending_after(span.begin);
  Gaps::List gaps(old.begin(), gap);
  for (; gap != old.end() && (*gap)->span.begin < span.end; ++gap) {
    span = {std::min(span.begin, (*gap)->span.begin), std::max(span.end, (*gap)->span.end)};
  }
  gaps.emplace_back(new Gaps::Gap{std::move(span), current_->edition_ + 1, 0});
  gaps.insert(gaps.end(), gap, old.end());
  publish(std::move(gaps));
}

void GapCache::publish(Gaps::List gaps) {
  while (gaps.size() > capacity_) {
    ++losses_;  // A later write would not know that a reader still has this gap.
    gaps.erase(std::min_element(gaps.begin(), gaps.end(), [](const auto& one, const auto& other) {
      return one->last_use < other->last_use;
    }));
  }
  LARCH_CHECK(std::ranges::adjacent_find(gaps, [](const auto& one, const auto& next) {
                return one->span.end > next->span.begin;
              }) == gaps.end());
  auto next = std::make_shared<Gaps>();
  next->gaps_ = std::move(gaps);
  next->edition_ = current_->edition_ + 1;
  current_ = std::move(next);
}

}  // namespace larch::storage

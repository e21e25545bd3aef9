#include "state/merges/merge_queue.h"

#include <algorithm>
#include <utility>

#include "state/entry.h"
#include "state/merges/merged_reader.h"
#include "tree/spans.h"

namespace larch::state {
namespace {

constexpr size_t kMostWaiters = 1024;
constexpr size_t kMostSpans = 16;

// A few spans that cover the updates. The gaps that stay are those highest in the tree.
std::vector<Span> outline_of(std::span<const Update> updates) {
  std::vector<Span> spans;
  for (const Update& update : updates) spans.push_back(span_of(update));
  spans = united(std::move(spans));
  if (spans.size() <= kMostSpans) return spans;
  std::vector<std::pair<size_t, size_t>> gaps;  // The bytes that its sides share, and the span after it.
  for (size_t next = 1; next < spans.size(); ++next) {
    const std::string& key = spans[next].begin;
    gaps.emplace_back(std::ranges::mismatch(key, spans[next - 1].begin).in1 - key.begin(), next);
  }
  std::ranges::sort(gaps);
  std::vector<size_t> cuts{0, spans.size()};
  for (size_t gap = 0; gap < kMostSpans - 1; ++gap) cuts.push_back(gaps[gap].second);
  std::ranges::sort(cuts);
  std::vector<Span> outline;
  for (size_t cut = 0; cut < kMostSpans; ++cut)
    outline.push_back({spans[cuts[cut]].begin, spans[cuts[cut + 1] - 1].end});
  return outline;
}

}  // namespace

MergeQueue::MergeQueue(Ledger& ledger, const Rows& rows) : ledger_(ledger) {
  rows.for_each<SessionId, Waiter>(Table::merge_queue, [this](SessionId /*session*/, Waiter waiter) {
    waiters_.push_back(std::move(waiter));
  });
  std::ranges::sort(waiters_, {}, &Waiter::ticket);
}

template <class Describe>
void MergeQueue::add_or_renew(SessionId session, ClusterTime now, Describe describe) {
  if (ledger_.format() < kFormat5) return;
  const size_t place = ahead_of(session).size();
  if (place == kMostWaiters) return;
  if (place == waiters_.size()) {
    waiters_.push_back({session, waiters_.empty() ? 0 : waiters_.back().ticket + 1});
    describe(waiters_.back());
  }
  waiters_[place].deadline = now + kLife;
  save(waiters_[place]);
}

void MergeQueue::add(SessionId session, std::span<const Update> updates, ClusterTime now) {
  add_or_renew(session, now, [&](Waiter& waiter) { waiter.written = outline_of(updates); });
}

void MergeQueue::add(SessionId session, const Merge& merge, ClusterTime now) {
  add_or_renew(session, now, [&](Waiter& waiter) { waiter.merge = merge; });
}

void MergeQueue::remove(SessionId session) {
  const auto waiter = std::ranges::find(waiters_, session, &Waiter::session);
  if (waiter == waiters_.end()) return;
  ledger_.erase(Table::merge_queue, session);
  waiters_.erase(waiter);
}

void MergeQueue::begin_entry(ClusterTime now) {
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    if (waiter.deadline <= now) ledger_.erase(Table::merge_queue, waiter.session);
    return waiter.deadline <= now;
  });
  const auto oldest =
      std::ranges::find_if(waiters_, [](const Waiter& waiter) { return waiter.merge.has_value(); });
  if (oldest == waiters_.end() || oldest->overdue_at) return;
  oldest->overdue_at = now + kPatience;
  save(*oldest);
}

bool MergeQueue::has_writer_ahead(SessionId session, const Merge& in_either_side) const {
  return std::ranges::any_of(ahead_of(session), [&](const Waiter& waiter) {
    return std::ranges::any_of(waiter.written, [&](const Span& span) {
      return overlaps_subtree(span, in_either_side.source) ||
             overlaps_subtree(span, in_either_side.destination);
    });
  });
}

const Merge* MergeQueue::overdue_merge_ahead(SessionId session, ClusterTime now) const {
  for (const Waiter& waiter : ahead_of(session)) {
    if (waiter.merge && waiter.overdue_at && *waiter.overdue_at <= now) return &*waiter.merge;
  }
  return nullptr;
}

std::span<const MergeQueue::Waiter> MergeQueue::ahead_of(SessionId session) const {
  return {waiters_.begin(), std::ranges::find(waiters_, session, &Waiter::session)};
}

void MergeQueue::save(const Waiter& waiter) { ledger_.put(Table::merge_queue, waiter.session, waiter); }

}  // namespace larch::state

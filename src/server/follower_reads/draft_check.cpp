#include "server/follower_reads/draft_check.h"

#include <algorithm>

#include "base/planted.h"

namespace larch::server {

void DraftCheck::on_applied(Instant now, Index index, uint64_t applied_inputs) {
  if (!marks_.empty() && marks_.back().applied_inputs == applied_inputs) return;
  gate_.begin_fill(applied_inputs);
  marks_.push_back({index, applied_inputs, now});
  const Duration kept = links_.relayed_count() > 0 ? options_.oldest_draft : Duration::zero();
  for (; marks_.size() > 1 && marks_[1].at + kept < now; marks_.pop_front()) {
    gate_.end_fill(marks_.front().applied_inputs);
  }
}

bool DraftCheck::is_current(const wire::Draft& draft) const {
  const auto later = std::partition_point(marks_.begin(), marks_.end(),
                                          [&](const Mark& mark) { return mark.index <= draft.applied; });
  if (later == marks_.begin()) return false;
  const uint64_t in_both = std::prev(planted(Bug::trust_follower) ? marks_.end() : later)->applied_inputs;
  const auto untouched = [&](const Span& span) { return gate_.untouched(span, span.begin, in_both) == span; };
  return (!draft.fill || untouched(draft.fill->span)) &&
         std::all_of(draft.seen.begin(), draft.seen.end(), untouched);
}

}  // namespace larch::server

#include "server/follower_reads/draft_validator.h"

#include <algorithm>

#include "base/planted.h"

namespace larch::server {

void DraftValidator::on_applied(Instant now, Index index, InputNumber last_applied) {
  if (!marks_.empty() && marks_.back().last_applied == last_applied) return;
  history_.pin(last_applied);
  marks_.push_back({index, last_applied, now});
  const Duration kept = attachments_.relayed_count() > 0 ? options_.oldest_draft : Duration::zero();
  for (; marks_.size() > 1 && marks_[1].at + kept < now; marks_.pop_front()) {
    history_.unpin(marks_.front().last_applied);
  }
}

bool DraftValidator::is_current(const wire::Draft& draft) const {
  const auto later = std::partition_point(marks_.begin(), marks_.end(),
                                          [&](const Mark& mark) { return mark.index <= draft.applied; });
  if (later == marks_.begin()) return false;
  const InputNumber in_both = std::prev(planted(Bug::trust_follower) ? marks_.end() : later)->last_applied;
  const auto untouched = [&](const Span& span) { return history_.writes_over(span, in_both).empty(); };
  return (!draft.fill || untouched(draft.fill->span)) &&
         std::all_of(draft.seen.begin(), draft.seen.end(), untouched);
}

}  // namespace larch::server

#include "server/leader/unapplied_work.h"

#include <utility>

#include "base/check.h"

namespace larch::server {

void UnappliedWork::add(SessionId session, Work work, std::optional<Merge> large_merge) {
  if (work.heavy == 0 && work.light == 0 && work.unweighed == 0 && work.of_jobs == 0 && !large_merge) return;
  Share& share =
      gate_.holds(session) ? at_gate_[session] : logged_.emplace_back(proposer_.last_added(), Share{}).second;
  if (gate_.holds(session)) heavy_at_gate_ += work.heavy;
  for (Work* sum : {&share.work, &total_}) {
    sum->heavy += work.heavy;
    sum->light += work.light;
    sum->unweighed += work.unweighed;
    sum->of_jobs += work.of_jobs;
  }
  if (large_merge)
    share.large_merges.push_back(large_merges_.insert(large_merges_.end(), *std::move(large_merge)));
}

void UnappliedWork::forget_applied() {
  for (auto at = at_gate_.begin(); at != at_gate_.end();) {
    const auto each = at++;
    if (gate_.holds(each->first)) continue;
    LARCH_CHECK(heavy_at_gate_ >= each->second.work.heavy);
    heavy_at_gate_ -= each->second.work.heavy;
    logged_.emplace_back(proposer_.last_added(), std::move(each->second));
    at_gate_.erase(each);
  }
  for (; !logged_.empty() && proposer_.has_applied(logged_.front().first); logged_.pop_front()) {
    const Share& share = logged_.front().second;
    total_.heavy -= share.work.heavy;
    total_.light -= share.work.light;
    total_.unweighed -= share.work.unweighed;
    LARCH_CHECK(total_.of_jobs >= share.work.of_jobs);
    total_.of_jobs -= share.work.of_jobs;
    for (const auto merge : share.large_merges) large_merges_.erase(merge);
  }
  // Whatever leaked here would hold large writes back for the rest of the term.
  LARCH_CHECK(!logged_.empty() || !at_gate_.empty() ||
              (total_.heavy == 0 && total_.light == 0 && total_.unweighed == 0 && large_merges_.empty()));
}

}  // namespace larch::server

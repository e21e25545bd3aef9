#include "server/news/back_issues.h"

#include <algorithm>

#include "base/check.h"
#include "tree/spans.h"

namespace larch::server {

void BackIssues::add(Batch&& batch) {
  const Batch& last = batches_.empty() ? forgotten_ : batches_.back();
  LARCH_CHECK(last.index < batch.index && last.place <= batch.place);
  if (!forgotten_.place) {
    forgotten_ = {batch.index, batch.place};
    return;
  }
  if (batch.writes.empty() && batch.ended.empty()) return;
  bytes_ += bytes_of(batches_.emplace_back(std::move(batch)));
  for (; bytes_ > most_bytes_; batches_.pop_front()) {
    LARCH_CHECK(!batches_.empty());
    Batch& oldest = batches_.front();
    bytes_ -= bytes_of(oldest);
    forgotten_ = {oldest.index, oldest.place};
  }
}

std::vector<Span> BackIssues::writes_over(const std::vector<Span>& spans, Index after) const {
  constexpr size_t kMostSearchedBytes = 1 << 20;  // A fill must not pay for each write of a flood.
  if (after < forgotten_.index) return spans;
  std::vector<Span> found;
  size_t searched = 0;
  for (auto at = batches_.rbegin(); at != batches_.rend() && at->index > after; ++at) {
    if ((searched += at->writes.memory()) > kMostSearchedBytes) return spans;
    at->writes.for_each([&](const state::Writes::Write& write) {
      if (overlaps_any(spans, write.span)) found.push_back(write.span);
    });
  }
  return found;
}

}  // namespace larch::server

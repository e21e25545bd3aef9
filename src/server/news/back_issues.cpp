#include "server/news/back_issues.h"

#include "base/check.h"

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

}  // namespace larch::server

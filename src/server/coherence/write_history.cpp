#include "server/coherence/write_history.h"

#include <algorithm>

namespace larch::server {

bool WriteHistory::set_merging(std::vector<Span> spans) {
  if (spans == merging_) return false;
  // Fills that began while these merges ran are not trusted with their spans.
  for (Span& span : merging_) on_logged(std::move(span));
  merging_ = std::move(spans);
  return true;
}

void WriteHistory::unpin(InputNumber input) {
  if (--pins_.at(input) == 0) pins_.erase(input);
}

void WriteHistory::forget_unpinned() {
  written_.forget_through(pins_.empty() ? proposer_.last_applied() : pins_.begin()->first);
}

bool WriteHistory::has_unapplied_write(const Span& span) const {
  bool found = false;
  written_.for_each_after(proposer_.last_applied(), span,
                          [&](const Span& write) { found = found || write.overlaps(span); });
  return found;
}

Span WriteHistory::untouched(Span span, const std::string& position, InputNumber since) const {
  const Span whole = span;
  const auto avoid = [&](const Span& write) {
    if (!write.overlaps(span)) return;
    if (write.end <= position) {
      span.begin = write.end;
    } else {
      span.end = std::max(write.begin, span.begin);
    }
  };
  written_.for_each_after(since, whole, avoid);
  for (const Span& merge : merging_) avoid(merge);
  expected_.for_overlapping(whole, [&](const Span& write, SessionId /*session*/) { avoid(write); });
  return span;
}

}  // namespace larch::server

#include "server/stewards/unsettled_writes.h"

#include "base/codec.h"
#include "base/planted.h"

namespace larch::server {
namespace {

// One write may have 100,000 spans.
constexpr size_t kMostSettledBytes = 128 << 20;

size_t bytes_of(const UnsettledWrites::Write& write) {
  size_t bytes = 0;
  for (const Span& span : write.spans) bytes += 2 * sizeof(Span) + span.begin.size() + span.end.size();
  return bytes;
}

}  // namespace

const UnsettledWrites::Write& UnsettledWrites::add(wire::NoticeId notice, Write write) {
  const auto [added, is_new] = writes_.try_emplace(notice, std::move(write));
  if (!is_new) throw codec::Malformed("two notices with one number");
  index_.insert(added->second.spans, notice);
  return added->second;
}

const UnsettledWrites::Write* UnsettledWrites::find(wire::NoticeId notice) const {
  const auto found = writes_.find(notice);
  return found == writes_.end() ? nullptr : &found->second;
}

void UnsettledWrites::settle(wire::NoticeId notice, Index applied) {
  const auto found = writes_.find(notice);
  if (found == writes_.end() || found->second.settled_by != Write{}.settled_by) return;
  found->second.settled_by = applied;
  settled_.push_back(notice);
  settled_bytes_ += bytes_of(found->second);
}

void UnsettledWrites::open(Index applied) {
  is_open_ = true;
  forgotten_ = std::max(forgotten_, applied);
}

void UnsettledWrites::forget(Index applied, size_t most) {
  for (; !settled_.empty(); settled_.pop_front()) {
    const auto oldest = writes_.find(settled_.front());
    const Write& write = oldest->second;
    if (write.settled_by > applied && settled_.size() <= most && settled_bytes_ <= kMostSettledBytes) return;
    settled_bytes_ -= bytes_of(write);
    if (!planted(Bug::forget_unsettled)) forgotten_ = std::max(forgotten_, write.settled_by);
    index_.erase(write.spans);
    writes_.erase(oldest);
  }
}

std::vector<Span> UnsettledWrites::over(const Span& span, Index applied) const {
  if (planted(Bug::trust_follower)) applied = {UINT64_MAX - 1};
  std::vector<Span> found;
  index_.for_overlapping(span, [&](const Span& written, wire::NoticeId notice) {
    if (writes_.at(notice).settled_by > applied) found.push_back(written);
  });
  return found;
}

}  // namespace larch::server

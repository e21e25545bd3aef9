#include "server/coherence/write_gate.h"

#include <algorithm>

#include "base/codec.h"

namespace larch::server {

bool WriteGate::submit(Instant now, SessionId session, state::Input& input, Haste haste, const Claim& claim) {
  const auto* request = std::get_if<wire::Request>(&input.what);
  std::vector<Span> spans = request != nullptr ? spans_written(request->command) : std::vector<Span>();
  std::erase_if(spans, [](const Span& span) { return span.empty(); });

  const bool behind_another = held_.contains(session);
  if (!behind_another && may_pass(now, session, input.link, spans)) {
    pass(now, input, std::move(spans), claim, haste);
    return true;
  }
  if (held_count_ >= options_.max_held_requests || held_bytes_ >= options_.max_held_bytes) return false;
  const size_t bytes = codec::size_of(input);
  for (const Span& span : spans) held_spans_.insert(span, session);
  held_[session].push_back({std::move(input), std::move(spans), bytes, claim});
  ++held_count_;
  held_bytes_ += bytes;
  return true;
}

void WriteGate::on_locking(Instant now, LinkId link, const Lock& lock) {
  if (lock.mode != LockMode::exclusive || lock.names.empty()) return;
  const Span span = Span::subtree(lock.names.front());
  if (edits_.on_lock(Home::of(span))) leases_.recall_ahead(now, link, span);
}

bool WriteGate::may_pass(Instant now, SessionId session, LinkId link, const std::vector<Span>& spans) {
  if (spans.empty()) return true;
  const auto overlaps_write = [&](const Span& merge) {
    return std::any_of(spans.begin(), spans.end(), [&](const Span& span) { return span.overlaps(merge); });
  };
  if (!open_ || std::any_of(merging_.begin(), merging_.end(), overlaps_write)) {
    // Refused requests come here again and again, so the list is kept from growing.
    if (stopped_.size() > 2 * options_.max_held_requests) retry_stopped_ = true;
    stopped_.push_back(session);
    return false;
  }
  return leases_.clear_for_write(now, link, session, spans);
}

void WriteGate::pass(Instant now, const state::Input& input, std::vector<Span> spans, const Claim& claim,
                     Haste haste) {
  proposer_.add(now, input, haste);
  if (claim && std::ranges::none_of(spans, [this](const Span& span) { return has_unapplied_write(span); }))
    receipts_.on_added(input.link, *claim);
  for (Span& span : spans) edits_.on_write(note_written(std::move(span)));
}

Home WriteGate::note_written(Span span) { return written_.add(proposer_.added_inputs(), std::move(span)); }

void WriteGate::resume(Instant now, SessionId session) {
  const auto found = held_.find(session);
  if (found == held_.end()) return;
  std::list<Held>& queue = found->second;
  for (; !queue.empty(); queue.pop_front()) {
    Held& first = queue.front();
    // What came by a link that has ended will be sent again.
    const bool wanted = links_.attached(first.input.link);
    if (wanted && !may_pass(now, session, first.input.link, first.spans)) return;
    for (const Span& span : first.spans) held_spans_.erase(span, session);
    --held_count_;
    held_bytes_ -= first.bytes;
    if (wanted) pass(now, first.input, std::move(first.spans), first.claim);
  }
  held_.erase(found);
}

void WriteGate::set_merging(std::vector<Span> spans) {
  if (spans == merging_) return;
  // Fills that began while these merges ran are not trusted with their spans.
  for (Span& span : merging_) note_written(std::move(span));
  merging_ = std::move(spans);
  retry_stopped_ = true;
}

Instant WriteGate::poll(Instant now) {
  if (!open_ && now >= opens_at_) open_ = retry_stopped_ = true;
  const Instant next_recall_end = leases_.expire(now);
  std::vector<SessionId> woken = leases_.take_woken();
  if (std::exchange(retry_stopped_, false)) {
    woken.insert(woken.end(), stopped_.begin(), stopped_.end());
    stopped_.clear();
  }
  std::sort(woken.begin(), woken.end());
  woken.erase(std::unique(woken.begin(), woken.end()), woken.end());
  for (const SessionId session : woken) resume(now, session);

  const uint64_t seen_by_all = fills_.empty() ? proposer_.applied_inputs() : fills_.begin()->first;
  written_.forget_through(seen_by_all);

  // Those that resumed may have started recalls.
  if (!woken.empty()) return now;
  return open_ ? next_recall_end : std::min(next_recall_end, opens_at_);
}

void WriteGate::end_fill(uint64_t applied_inputs) {
  if (--fills_.at(applied_inputs) == 0) fills_.erase(applied_inputs);
}

bool WriteGate::has_unapplied_write(const Span& span) const {
  bool found = false;
  written_.for_each_after(proposer_.applied_inputs(), span,
                          [&](const Span& write) { found = found || write.overlaps(span); });
  return found;
}

Span WriteGate::untouched(Span span, const std::string& position, uint64_t applied_inputs) const {
  const Span whole = span;
  const auto avoid = [&](const Span& write) {
    if (!write.overlaps(span)) return;
    if (write.end <= position) {
      span.begin = write.end;
    } else {
      span.end = std::max(write.begin, span.begin);
    }
  };
  written_.for_each_after(applied_inputs, whole, avoid);
  for (const Span& merge : merging_) avoid(merge);
  // Not needed for safety, but without it readers could keep a writer waiting for ever.
  held_spans_.for_overlapping(whole, [&](const Span& write, SessionId /*session*/) { avoid(write); });
  return span;
}

}  // namespace larch::server

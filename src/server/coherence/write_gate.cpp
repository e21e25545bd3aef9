#include "server/coherence/write_gate.h"

#include <algorithm>
#include <iterator>

#include "base/check.h"
#include "base/codec.h"

namespace larch::server {
namespace {

void shorten_timeout(Submission& submission, Duration waited) {
  auto* request = std::get_if<wire::Request>(&submission.input.what);
  auto* lock = request != nullptr ? std::get_if<Lock>(&request->command) : nullptr;
  if (lock != nullptr && lock->timeout && *lock->timeout > 0ms)
    *lock->timeout -= std::min(*lock->timeout, std::chrono::floor<std::chrono::milliseconds>(waited));
}

}  // namespace

bool WriteGate::submit(Instant now, Submission&& submission) {
  const SessionId session = submission.session;
  const bool is_behind_another = held_.contains(session);
  if (!is_behind_another && may_pass(now, submission)) {
    on_pass_(now, std::move(submission));
    return true;
  }
  // Those that fill it may all be waiting for this one's turn to end.
  const size_t share = may_be_awaited(session) ? 2 : 1;
  if (held_count_ >= share * options_.max_held_requests || held_bytes_ >= share * options_.max_held_bytes) {
    if (!is_behind_another) claims_.on_request_gone(session);
    return false;
  }
  const size_t bytes = codec::size_of(submission.input);
  history_.expect(submission.writes, session);
  // Else a pipeline would wait for its writes' recalls one after another.
  if (is_behind_another) leases_.recall_each_ahead(now, submission.input.attachment, submission.writes);
  held_[session].push_back({std::move(submission), bytes, now});
  ++held_count_;
  held_bytes_ += bytes;
  return true;
}

bool WriteGate::may_be_awaited(SessionId session) const {
  return claims_.is_holder(session) && !holds(session);
}

bool WriteGate::may_pass(Instant now, Submission& submission) {
  if (reads_.holds_back(submission)) return false;
  const std::vector<Span> none;
  const std::vector<Span>& writes = submission.reading && submission.reading->loss ? none : submission.writes;
  const auto is_unclaimed = [&] {
    const wire::Request* request = claims_.empty() ? nullptr : state::request_in(submission.input);
    return request == nullptr || !claims_.holds_back(now, submission.session, request->command, writes);
  };
  if (writes.empty()) return is_unclaimed();
  if (!open_) {
    // Refused requests come here again and again, so the list is kept from growing.
    if (stopped_.size() > 2 * options_.max_held_requests) retry_stopped_ = true;
    stopped_.push_back(submission.session);
    return false;
  }
  if (!leases_.clear_for_write(now, submission.input.attachment, submission.session, writes)) return false;
  submission.recalled = std::min(submission.recalled, now);
  return is_unclaimed();
}

Duration WriteGate::take_recall_time(SessionId session) {
  const auto time = recall_times_.extract(session);
  return time ? time.mapped() : Duration();
}

size_t WriteGate::resume(Instant now, SessionId session) {
  const auto found = held_.find(session);
  if (found == held_.end()) return 0;
  size_t spans = 0;
  std::list<Held>& queue = found->second;
  for (; !queue.empty(); queue.pop_front()) {
    Submission& first = queue.front().submission;
    spans += first.writes.size();
    // What came by an attachment that has ended will be sent again.
    const bool wanted = attachments_.attached(first.input.attachment);
    if (wanted && !may_pass(now, first)) return spans;
    history_.stop_expecting(first.writes);
    claims_.on_request_gone(session);
    reads_.on_request_gone(session);
    shorten_timeout(first, now - queue.front().since);
    if (wanted && first.recalled != kNever) {
      const Duration waited = recall_times_[session] = first.recalled - queue.front().since;
      if (first.wish) first.wish->in_recalls = waited;
    }
    --held_count_;
    held_bytes_ -= queue.front().bytes;
    if (wanted) on_pass_(now, std::move(first));
  }
  held_.erase(found);
  LARCH_CHECK(!held_.empty() || (held_count_ == 0 && held_bytes_ == 0));
  return spans;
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
  std::ranges::copy(reads_.take_woken(), std::back_inserter(woken_));
  woken_.insert(woken_.end(), woken.begin(), woken.end());
  std::ranges::copy(claims_.take_woken(), std::back_inserter(woken_));  // Lock calls keep their order.
  if (woken_.empty()) return open_ ? next_recall_end : std::min(next_recall_end, opens_at_);

  for (size_t spans = 0; !woken_.empty() && spans < kSpansPerPoll; woken_.pop_front())
    spans += resume(now, woken_.front());
  return now;  // Those that resumed may have started recalls.
}

}  // namespace larch::server

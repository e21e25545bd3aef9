#include "server/locks/grant_fills.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "server/rights/reading.h"

namespace larch::server {
namespace {

constexpr size_t kMostOrders = 256;  // Further grants bring nothing.

}  // namespace

void GrantFills::bring(LockPrefetch::Order order) {
  if (order.habits.empty() || waiting_.size() + running_ >= kMostOrders ||
      !parts_.proposer.first_entry_applied())
    return parts_.attachments.send(order.attachment, wire::Brought{order.session, order.lock});
  parts_.attachments.send(order.attachment, wire::Bringing{order.session, order.lock});
  waiting_.push_back({std::move(order), parts_.proposer.last_added()});
}

void GrantFills::poll(Instant now) {
  for (const ReadJobPtr& job : std::exchange(finished_, {})) answer(now, *job);

  std::vector<ReadJobPtr> jobs;
  std::erase_if(waiting_, [&](const Waiting& waiting) {
    if (!is_ready(waiting)) return false;
    const LockPrefetch::Order& order = waiting.order;
    jobs.push_back(make_job({.attachment = order.attachment,
                             .last_applied = parts_.proposer.last_applied(),
                             .habits = order.habits,
                             .brought = wire::Brought{order.session, order.lock}}));
    return true;
  });
  running_ += jobs.size();
  if (!jobs.empty()) parts_.host.read(std::move(jobs));
}

// The last holder may have been told that its writes are safe before they have applied.
bool GrantFills::is_ready(const Waiting& waiting) const {
  return planted(Bug::bring_past_writes) || parts_.proposer.has_applied(waiting.last_added) ||
         std::ranges::none_of(waiting.order.last_writes,
                              [this](const Span& span) { return parts_.history.has_unapplied_write(span); });
}

void GrantFills::answer(Instant now, ReadJob& job) {
  LARCH_CHECK(running_ > 0 && parts_.proposer.has_applied(job.last_applied));
  wire::Brought& brought = job.brought.value();
  const bool may_lease = !stopped_ && now < parts_.raft.lease_until() &&
                         parts_.attachments.attached(job.attachment) &&
                         !parts_.attachments.is_congested(job.attachment);
  for (wire::Fill& fill : brought.fills) {
    const bool is_current =
        planted(Bug::bring_past_writes) || parts_.history.writes_over(fill.span, job.last_applied).empty();
    if (!may_lease || !is_current || !parts_.leases.has_room(job.attachment) ||
        !is_readable(parts_.attachments.rights(job.attachment), fill.span)) {
      ++parts_.counters.fills_declined;
      continue;
    }
    fill.id = parts_.leases.grant(job.attachment, fill.span);
    fill.logged = parts_.proposer.logged();
    ++parts_.counters.fills;
    parts_.counters.fill_bytes += fill.packed.size();
  }
  std::erase_if(brought.fills, [](const wire::Fill& fill) { return !fill.id; });
  parts_.attachments.send(job.attachment, std::move(brought));
  --running_;
}

}  // namespace larch::server

#include "server/transactions/lock_probes.h"

#include <algorithm>

#include "base/check.h"

namespace larch::server {
namespace {

constexpr Duration kLongestPatience = 300ms;

}  // namespace

void LockProbes::begin(SessionId session, const Claim& claim) {
  if (claim.locks.empty()) return;
  std::vector<Span> spans;
  spans.reserve(claim.locks.size());
  for (const ClaimedLock& lock : claim.locks) spans.push_back(Span::subtree(lock.name));
  probe(
      session,
      watches_[session] = {
          claim.locks, {united(std::move(spans))}, std::min(claim.hold, kLongestPatience), claim.is_of_run});
}

void LockProbes::probe(SessionId session, Watch& watch) {
  watch.names.as_of.assign(watch.names.spans.size(), applied_);
  watch.unanswered = ++last_serial_;
  ask_({.probe = LockProbe{session, watch.unanswered, watch.locks}});
}

void LockProbes::on_probed(Instant now, LockProbe&& probe) {
  const auto found = watches_.find(probe.session);
  if (found == watches_.end() || found->second.unanswered != probe.serial) return;
  Watch& watch = found->second;
  watch.unanswered = 0;
  watch.taken = std::move(probe.taken);
  // A warning alone is unlikely to stop a run.
  if (watch.is_of_run)
    std::erase_if(watch.taken, [](const state::TakenLock& each) { return each.held_for == Duration::max(); });
  watch.probed_at = now;
  watch.taken_since = watch.taken.empty() ? kNever : std::min(watch.taken_since, now);
}

// Each holder gets the same patience, so a queue of them is awaited while it moves.
LockProbes::Finding LockProbes::look(Instant now, SessionId session) {
  const auto found = watches_.find(session);
  if (found == watches_.end()) return {.is_ready = true};
  Watch& watch = found->second;
  if (watch.ready_by == kNever) watch.ready_by = now + watch.patience;

  Finding ready{.is_ready = true};
  Finding awaited;
  SessionId holder;
  for (const state::TakenLock& taken : watch.taken) {
    const ClaimedLock& lock = watch.locks.at(taken.position);
    ready.names.push_back(lock.name);
    const Duration patience = watch.is_of_run && lock.is_brief ? kLongestPatience : watch.patience;
    const Instant end = std::min(watch.probed_at + (patience - std::min(taken.held_for, patience)),
                                 watch.taken_since + kLongestClaim);
    if (!lock.waits || taken.is_behind_berths || now >= end) continue;
    awaited.names.push_back(lock.name);
    if (!holder) holder = taken.holder;
    watch.ready_by = std::max(watch.ready_by, end);
  }
  if (now >= watch.ready_by) return ready;
  LARCH_CHECK(watch.ready_by <= now + kLongestClaim);
  awaited.ready_by = watch.ready_by;
  if (watch.unanswered != 0) return awaited;
  const bool is_current = watch.taken.empty() ? !history_.may_be_kept(session, watch.names)
                                              : !history_.may_be_freed(session, watch.names);
  if (is_current && awaited.names.empty()) return ready;
  // One that has freed the lock since must not pass the line with its next call.
  if (is_current) awaited.holder = holder;
  if (!is_current && applied_ > watch.names.as_of.front()) probe(session, watch);
  return awaited;
}

}  // namespace larch::server

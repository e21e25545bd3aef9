#include "server/transactions/lock_probes.h"

#include <algorithm>

namespace larch::server {
namespace {

constexpr Duration kLongestPatience = 300ms;
constexpr Duration kPatienceOfCrowd = 2s;
constexpr Duration kLongestWaitOfCrowd = 10s;  // For a queue that moves. Its calls time out meanwhile.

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

void LockProbes::on_probed(LockProbe&& probe) {
  const auto found = watches_.find(probe.session);
  if (found == watches_.end() || found->second.unanswered != probe.serial) return;
  Watch& watch = found->second;
  watch.unanswered = 0;
  watch.taken = std::move(probe.taken);
  // A warning alone is unlikely to stop a run.
  if (watch.is_of_run)
    std::erase_if(watch.taken, [](const state::TakenLock& each) { return each.held_for == Duration::max(); });
  watch.probed_at = kNever;
}

// Each holder gets the same patience, so a queue of them is awaited for as long as it moves.
LockProbes::Finding LockProbes::look(Instant now, SessionId session, bool is_crowded) {
  const auto found = watches_.find(session);
  if (found == watches_.end()) return {.is_ready = true};
  Watch& watch = found->second;
  if (watch.first_look == kNever) watch.ready_by = (watch.first_look = now) + watch.patience;
  watch.probed_at = std::min(watch.probed_at, now);

  Finding awaited;
  Finding ready{.is_ready = true};
  SessionId holder;
  for (const state::TakenLock& taken : watch.taken) {
    const ClaimedLock& lock = watch.locks.at(taken.position);
    ready.names.push_back(lock.name);
    const bool is_patient = is_crowded && watch.is_of_run && lock.is_brief;
    const Duration patience = is_patient ? kPatienceOfCrowd : watch.patience;
    const Instant end = watch.probed_at + (patience - std::min(taken.held_for, patience));
    if (!lock.waits || now >= end) continue;
    awaited.names.push_back(lock.name);
    if (!holder) holder = taken.holder;
    watch.ready_by = std::max(
        watch.ready_by, std::min(end, watch.first_look + (is_patient ? kLongestWaitOfCrowd : kLongestClaim)));
  }
  if (now >= watch.ready_by) return ready;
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

std::vector<std::pair<SessionId, Key>> LockProbes::as_hopeless_as(Instant now, SessionId session,
                                                                  bool is_crowded) const {
  const auto found = watches_.find(session);
  if (found == watches_.end()) return {};
  const Duration since = now - std::min(now, found->second.probed_at);
  const auto is_hopeless = [&](const state::TakenLock& taken, const ClaimedLock& lock) {
    return taken.held_for >= (is_crowded && lock.is_brief ? kPatienceOfCrowd - since : kLongestPatience);
  };
  const auto taken = std::ranges::find_if(found->second.taken, [&](const state::TakenLock& each) {
    return each.holder && is_hopeless(each, found->second.locks.at(each.position));
  });
  if (taken == found->second.taken.end()) return {};
  const ClaimedLock& lock = found->second.locks.at(taken->position);
  const auto is_alike = [&](const ClaimedLock& other) {
    return other.name == lock.name && other.is_shared == lock.is_shared && is_hopeless(*taken, other);
  };
  std::vector<std::pair<SessionId, Key>> others;
  for (const auto& [other, watch] : watches_) {
    if (other != session && other != taken->holder && std::ranges::any_of(watch.locks, is_alike))
      others.emplace_back(other, lock.name);
  }
  std::ranges::sort(others);  // A hash table's order would differ between runs of one seed.
  return others;
}

}  // namespace larch::server

#include "server/transactions/lock_probes.h"

#include <algorithm>

namespace larch::server {
namespace {

constexpr Duration kLongestPatience = 300ms;
constexpr Duration kBetweenSweeps = 300ms;  // So late at most may a timeout be noticed.
constexpr Duration kMostBetweenHeads = 5s;  // Only the lock table can find a deadlock, or list a waiter.

Instant end_of_timeout(const ClaimedLock& lock, Instant arrived) {
  return arrived + lengthened_for_drift(std::clamp<Duration>(lock.patience, 0s, 1h));
}

}  // namespace

void LockProbes::begin(Instant now, SessionId session, const Claim& claim) {
  if (claim.locks.empty()) return;
  std::vector<Span> spans;
  spans.reserve(claim.locks.size());
  for (const ClaimedLock& lock : claim.locks) spans.push_back(Span::subtree(lock.name));
  probe(session, watches_[session] = {claim.locks,
                                      {united(std::move(spans))},
                                      std::min(claim.hold, kLongestPatience),
                                      claim.is_of_run,
                                      now});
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

// It lasts for as long as claims keep finding the name taken.
LockProbes::Jam* LockProbes::jam_at(Instant now, const Key& name) {
  const auto found = jams_.find(name.bytes);
  return found != jams_.end() && now < found->second.next_sweep + kBetweenSweeps ? &found->second : nullptr;
}

// Each holder gets the same patience, so a queue of them is awaited for as long as it moves.
LockProbes::Finding LockProbes::look(Instant now, SessionId session) {
  const auto found = watches_.find(session);
  if (found == watches_.end()) return {.is_ready = true};
  Watch& watch = found->second;
  if (watch.first_look == kNever) watch.ready_by = (watch.first_look = now) + watch.patience;
  watch.probed_at = std::min(watch.probed_at, now);

  Finding awaited;
  SessionId holder;
  Instant next_sweep = kNever;
  Instant timeout;
  bool has_new_holder = false;
  for (const state::TakenLock& taken : watch.taken) {
    const ClaimedLock& lock = watch.locks.at(taken.position);
    const Duration patience = watch.is_of_run && lock.is_brief ? kLongestPatience : watch.patience;
    const Instant end = watch.probed_at + (patience - std::min(taken.held_for, patience));
    const Jam* jam = jam_at(now, lock.name);
    const bool outwaits =
        jam != nullptr && now < end_of_timeout(lock, watch.arrived) && now < std::max(end, jam->next_head);
    if (!lock.waits || (now >= end && !outwaits)) continue;
    awaited.names.push_back(lock.name);
    if (!holder) holder = taken.holder;
    has_new_holder |= now < end;
    if (outwaits) timeout = std::max(timeout, end_of_timeout(lock, watch.arrived));
    if (jam != nullptr)
      next_sweep = std::min(next_sweep, now < jam->next_sweep ? jam->next_sweep : now + kBetweenSweeps);
    watch.ready_by = std::max(watch.ready_by, std::min(end, watch.first_look + kLongestClaim));
  }
  // A claim that has outwaited a holder needs time to learn that it has gone.
  if (timeout > now) watch.outwaited = now;
  const Instant ready_by = std::max({watch.ready_by, timeout, watch.outwaited + kBetweenSweeps});
  if (now >= ready_by) return give_up(now, session, watch);
  awaited.ready_by = std::min(ready_by, next_sweep);
  awaited.is_outwaiting = !awaited.names.empty() && !has_new_holder;
  if (watch.unanswered != 0) return awaited;
  const bool is_current = watch.taken.empty() ? !history_.may_be_kept(session, watch.names)
                                              : !history_.may_be_freed(session, watch.names);
  if (is_current && awaited.names.empty()) return give_up(now, session, watch);
  // One that has freed the lock since must not pass the line with its next call.
  if (is_current) awaited.holder = holder;
  if (is_current) sweep(now, session, watch, awaited);
  if (!is_current && applied_ > watch.names.as_of.front()) probe(session, watch);
  return awaited;
}

// On those that are taken, if any.
LockProbes::Finding LockProbes::give_up(Instant now, SessionId session, const Watch& watch) {
  if (now >= next_purge_) {
    absl::erase_if(jams_, [&](const auto& each) { return now >= each.second.next_sweep + kBetweenSweeps; });
    next_purge_ = now + kBetweenSweeps;
  }
  Finding ready{.is_ready = true};
  for (const state::TakenLock& taken : watch.taken) {
    const Key& name = ready.names.emplace_back(watch.locks.at(taken.position).name);
    const bool is_long = (taken.holder && taken.held_for >= kLongestPatience - (now - watch.probed_at)) ||
                         now >= watch.first_look + kLongestClaim;
    Jam* jam = jam_at(now, name);
    if (jam == nullptr && is_long) jam = &(jams_[name.bytes] = {now, now, kBetweenSweeps});
    if (jam == nullptr) continue;
    if (now < jam->next_head) {
      ready.is_crowded = true;
    } else {
      jam->next_head = now + jam->between_heads;
      jam->between_heads = std::min(2 * jam->between_heads, kMostBetweenHeads);
    }
  }
  sweep(now, session, watch, ready);
  return ready;
}

// Most of a crowd is in a lobby, where nobody looks at its claims.
void LockProbes::sweep(Instant now, SessionId session, const Watch& watch, Finding& finding) {
  std::vector<std::pair<const ClaimedLock*, SessionId>> stuck;
  for (const state::TakenLock& taken : watch.taken) {
    const ClaimedLock& lock = watch.locks.at(taken.position);
    Jam* jam = jam_at(now, lock.name);
    if (jam == nullptr || now < jam->next_sweep) continue;
    jam->next_sweep = now + kBetweenSweeps;
    stuck.emplace_back(&lock, taken.holder);
  }
  if (stuck.empty()) return;
  for (const auto& [other, its] : watches_) {
    std::vector<Key> names;
    bool waits_on = other == session;
    for (const ClaimedLock& lock : its.locks) {
      for (const auto& [held, holder] : stuck) {
        if (held->name != lock.name || held->is_shared != lock.is_shared) continue;
        waits_on = waits_on || other == holder || now < end_of_timeout(lock, its.arrived);
        if (!waits_on) names.push_back(lock.name);
      }
    }
    if (!waits_on && !names.empty()) finding.hopeless.emplace_back(other, std::move(names));
  }
  std::ranges::sort(finding.hopeless);  // A hash table's order would differ between runs of one seed.
}

}  // namespace larch::server

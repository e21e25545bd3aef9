#include "server/transactions/lock_probes.h"

#include <algorithm>

namespace larch::server {
namespace {

constexpr Duration kLongestPatience = 300ms;
constexpr Duration kBetweenHeads = 300ms;  // So late at most may a timeout be noticed.

Instant end_of_timeout(const ClaimedLock& lock, Instant arrived) {
  return arrived + std::clamp<Duration>(lock.patience, 0s, 1h);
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

Instant LockProbes::next_head_of(const Key& name) const {
  const auto found = next_heads_.find(name.bytes);
  return found != next_heads_.end() ? found->second : Instant();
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
  bool has_new_holder = false;
  for (const state::TakenLock& taken : watch.taken) {
    const ClaimedLock& lock = watch.locks.at(taken.position);
    const Duration patience = watch.is_of_run && lock.is_brief ? kLongestPatience : watch.patience;
    const Instant end = watch.probed_at + (patience - std::min(taken.held_for, patience));
    const Instant in_crowd = std::min(end_of_timeout(lock, watch.arrived), next_head_of(lock.name));
    if (!lock.waits || now >= std::max(end, in_crowd)) continue;
    awaited.names.push_back(lock.name);
    if (!holder) holder = taken.holder;
    has_new_holder |= now < end;
    watch.ready_by = std::max({watch.ready_by, std::min(end, watch.first_look + kLongestClaim), in_crowd});
  }
  if (now >= watch.ready_by) return give_up(now, session, watch);
  awaited.ready_by = watch.ready_by;
  awaited.is_outwaiting = !awaited.names.empty() && !has_new_holder;
  if (watch.unanswered != 0) return awaited;
  const bool is_current = watch.taken.empty() ? !history_.may_be_kept(session, watch.names)
                                              : !history_.may_be_freed(session, watch.names);
  if (is_current && awaited.names.empty()) return give_up(now, session, watch);
  // One that has freed the lock since must not pass the line with its next call.
  if (is_current) awaited.holder = holder;
  if (!is_current && applied_ > watch.names.as_of.front()) probe(session, watch);
  // Those in the lobby are told of their timeouts when the next head goes.
  for (const Key& name : awaited.names) {
    if (const Instant next = next_head_of(name); next > now)
      awaited.ready_by = std::min(awaited.ready_by, next);
  }
  return awaited;
}

// On those that are taken, if any.
LockProbes::Finding LockProbes::give_up(Instant now, SessionId session, const Watch& watch) {
  Finding ready{.is_ready = true};
  for (const state::TakenLock& taken : watch.taken) {
    ready.is_crowded |= now < next_head_of(ready.names.emplace_back(watch.locks.at(taken.position).name));
  }
  if (ready.names.empty() || ready.is_crowded) return ready;
  if (now >= next_purge_) {
    absl::erase_if(next_heads_, [&](const auto& each) { return each.second <= now; });
    next_purge_ = now + kBetweenHeads;
  }
  std::vector<std::pair<const ClaimedLock*, SessionId>> stuck;
  const Duration since = now - std::min(now, watch.probed_at);
  for (const state::TakenLock& taken : watch.taken) {
    const ClaimedLock& lock = watch.locks.at(taken.position);
    const bool is_stuck = taken.holder && taken.held_for >= kLongestPatience - since;
    if (is_stuck) stuck.emplace_back(&lock, taken.holder);
    if (is_stuck || now >= watch.first_look + kLongestClaim)
      next_heads_[lock.name.bytes] = now + kBetweenHeads;
  }
  if (stuck.empty()) return ready;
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
    if (!waits_on && !names.empty()) ready.hopeless.emplace_back(other, std::move(names));
  }
  std::ranges::sort(ready.hopeless);  // A hash table's order would differ between runs of one seed.
  return ready;
}

}  // namespace larch::server

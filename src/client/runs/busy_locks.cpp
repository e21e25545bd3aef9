#include "client/runs/busy_locks.h"

#include <algorithm>

namespace larch::client {
namespace {

// Nothing tells when a name has become quiet, so one call in so many finds out.
constexpr int kCallsUntilNextLook = 64;
constexpr int kCallsUnderSuspicion = 4;
// A header's lock must not be awaited for long, since each who does holds it for several trips.
constexpr int kWaitsAfterLongHold = 2;

}  // namespace

void BusyLocks::begin_run() {
  refused_.clear();
  taken_.clear();
}

bool BusyLocks::is_awaited(const Key& name) const { return std::ranges::count(taken_, name) > 0; }

bool BusyLocks::must_await(const Lock& lock, bool is_hopeful) {
  return std::ranges::any_of(lock.names, [&](const Key& name) {
    if (is_awaited(name)) return true;
    const bool was_busy =
        awaited_.lessen(name.bytes) ||
        (lock.timeout == 0ms && polled_.lessen(name.depth() > 0 ? name.parent_bytes() : name.bytes));
    return was_busy && !is_hopeful;
  });
}

void BusyLocks::on_freed_meanwhile(const ClaimedLock& lock, const AssumedLocks& calls, bool is_new) {
  if (!is_new && calls.keeps(lock.name) && suspected_.has(lock.name.bytes))
    return on_refused(lock, calls, false);
  suspect(lock.name);
}

bool BusyLocks::should_claim_first(const Key& name) {
  if (busy_.lessen(name.bytes)) return true;
  suspected_.lessen(name.bytes);
  return false;
}

void BusyLocks::suspect(const Key& name) {
  if (suspected_.has(name.bytes)) busy_.raise(name.bytes, kCallsUntilNextLook);
  suspected_.raise(name.bytes, kCallsUnderSuspicion);
}

void BusyLocks::on_refused(const ClaimedLock& lock, const AssumedLocks& calls, bool is_new) {
  const Key& name = lock.name;
  // A claim can't tell that a name which its session holds must go to a waiter first.
  const bool is_hopeless = calls.frees_earlier(name) || std::ranges::count(refused_, name) > 0;
  // The lock table hands such a lock on in one trip, and a claim and a commit would take three.
  const bool is_kept = !is_new && calls.keeps(name);
  if (is_kept && !lock.waits) {
    polled_.raise(name.depth() > 0 ? name.parent_bytes() : name.bytes, kCallsUntilNextLook);
  } else if (is_kept) {
    // Once, it may only have been cut short under a header's lock.
    if (suspected_.has(name.bytes)) awaited_.raise(name.bytes, kCallsUntilNextLook);
    suspected_.raise(name.bytes, kCallsUnderSuspicion);
  } else {
    suspect(name);
  }
  (is_hopeless || is_kept ? taken_ : refused_).push_back(name);
}

void BusyLocks::on_taken(const Key& name, bool is_awaited_once) {
  taken_.push_back(name);
  if (!is_awaited_once) on_seen_busy(name);
}

void BusyLocks::on_seen_busy(const Key& name) {
  if (!awaited_.has(name.bytes)) awaited_.raise(name.bytes, kWaitsAfterLongHold);
}

}  // namespace larch::client

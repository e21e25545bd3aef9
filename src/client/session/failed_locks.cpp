#include "client/session/failed_locks.h"

namespace larch::client {

void FailedLocks::on_failed(uint64_t serial, const Lock& lock, const Asker& asker) {
  on_aborted(serial, lock, asker);
  stopping_all_.insert(serial);
}

void FailedLocks::on_aborted(uint64_t serial, const Lock& lock, const Asker& asker) {
  failures_[serial] = {lock, asker, lock.names.size()};
  by_thread_[asker.thread].failures.insert(serial);
  for (const Key& name : lock.names) unpaired_.emplace(lock.mode, name.bytes, serial);
}

void FailedLocks::on_called_back(uint64_t serial) {
  const auto found = failures_.find(serial);
  if (found != failures_.end() && !found->second.asker.ticket) on_heard(serial);
}

void FailedLocks::on_heard(uint64_t serial) {
  const auto found = failures_.find(serial);
  if (found == failures_.end()) return;
  Thread& thread = by_thread_.at(found->second.asker.thread);
  thread.warned_through = *thread.failures.rbegin();
  forget(serial);
}

void FailedLocks::on_heard_abort(uint64_t serial, std::optional<std::thread::id> waiter) {
  for (auto next = failures_.begin(); next != failures_.end() && next->first <= serial;) {
    const auto& [earlier, failure] = *next++;
    if (failure.is_forsaken() || failure.asker.thread == waiter) on_heard(earlier);
  }
}

void FailedLocks::on_cancelled(std::thread::id thread, std::optional<uint64_t> serial) {
  const auto own = by_thread_.find(thread);
  if (own == by_thread_.end()) return;
  const std::set<uint64_t>& failures = own->second.failures;
  const auto found = serial ? failures.find(*serial) : failures.begin();
  if (found != failures.end()) failures_.at(*found).asker.withdrawn = true;
}

void FailedLocks::on_unlock_all(std::thread::id thread, uint64_t serial) {
  const auto own = by_thread_.find(thread);
  if (own == by_thread_.end()) return;
  auto& [failures, warned_through, unlocked_through] = own->second;
  for (auto next = failures.upper_bound(unlocked_through); next != failures.end() && *next < serial; ++next)
    failures_.at(*next).asker.withdrawn = true;
  unlocked_through = serial;
}

bool FailedLocks::aborts_calls_of(std::thread::id thread) {
  while (!stopping_all_.empty() && failures_.at(*stopping_all_.begin()).is_over())
    forget(*stopping_all_.begin());
  for (auto own = by_thread_.find(thread); own != by_thread_.end(); own = by_thread_.find(thread)) {
    const uint64_t first = *own->second.failures.begin();
    const Failure& failure = failures_.at(first);
    if (!failure.is_over() && (first > own->second.warned_through || !failure.is_forsaken())) return true;
    forget(first);
  }
  return !stopping_all_.empty();
}

void FailedLocks::before_lock(std::thread::id thread) {
  for (auto own = by_thread_.find(thread); own != by_thread_.end(); own = by_thread_.find(thread)) {
    const uint64_t first = *own->second.failures.begin();
    if (first > own->second.warned_through) return;
    forget(first);
  }
}

std::vector<Key> FailedLocks::pair_off(uint64_t serial, Unlock& unlock) {
  std::vector<Key> paired;
  std::erase_if(unlock.names, [&](const Key& name) {
    auto latest = unpaired_.lower_bound({unlock.mode, name.bytes, serial});
    if (latest == unpaired_.begin()) return false;
    const auto& [mode, bytes, lock] = *--latest;
    if (mode != unlock.mode || bytes != name.bytes) return false;
    Failure& failure = failures_.at(lock);
    failure.asker.withdrawn |= --failure.unpaired == 0;
    unpaired_.erase(latest);
    paired.push_back(name);
    return true;
  });
  return paired;
}

void FailedLocks::forget(uint64_t serial) {
  const auto entry = failures_.extract(serial);
  const auto& [lock, asker, unpaired] = entry.mapped();
  for (const Key& name : lock.names) unpaired_.erase({lock.mode, name.bytes, serial});
  stopping_all_.erase(serial);
  std::set<uint64_t>& own = by_thread_.at(asker.thread).failures;
  own.erase(serial);
  if (own.empty()) by_thread_.erase(asker.thread);
}

}  // namespace larch::client

#include "client/session/failed_locks.h"

#include <algorithm>

namespace larch::client {

void FailedLocks::on_failed(const QueuedCall& lock, bool aborted) {
  const auto [place, is_new] = failures_.emplace(
      lock.serial, Failure{lock.locks_taken(), lock.holder.id, lock.ticket, lock.withdrawn});
  if (!is_new) return;  // The steps of one turn share its serial.
  Failure& failure = place->second;
  if (!aborted) unaborted_.insert(lock.serial);
  forget_names(failure, lock.serial);
  for (const Lock& each : failure.locks) {
    for (const Key& name : each.names) unpaired_.emplace(each.mode, name.bytes, lock.serial, failure.holder);
    failure.unpaired += each.names.size();
  }
}

void FailedLocks::on_called_back(uint64_t serial) {
  const auto found = failures_.find(serial);
  if (found != failures_.end() && !found->second.ticket) on_taken(serial);
}

void FailedLocks::on_taken(uint64_t serial) {
  if (!failures_.contains(serial)) return;
  told_through_ = std::max(told_through_, failures_.rbegin()->first);
  forget(serial);
}

void FailedLocks::on_abort_taken(uint64_t serial) { told_through_ = std::max(told_through_, serial); }

void FailedLocks::on_cancelled(std::optional<uint64_t> serial) {
  const auto found = serial ? failures_.find(*serial) : failures_.begin();
  if (found != failures_.end() && (serial || !is_forsaken(found->second.ticket)))
    found->second.withdrawn = true;
}

void FailedLocks::on_unlock_all(uint64_t serial) {
  for (auto next = failures_.upper_bound(unlocked_through_); next != failures_.end() && next->first < serial;
       ++next) {
    next->second.withdrawn = true;
    unlocked_through_ = next->first;
  }
}

bool FailedLocks::is_over(uint64_t serial) const {
  const Failure& failure = failures_.at(serial);
  return is_forsaken(failure.ticket) && (failure.withdrawn || serial <= told_through_);
}

bool FailedLocks::remain() {
  while (!empty() && is_over(failures_.begin()->first)) forget(failures_.begin()->first);
  return !empty();
}

bool FailedLocks::aborts(const QueuedCall& call) {
  if (!remain()) return false;
  if (!call.is<Lock>()) return true;
  while (!unaborted_.empty() && is_over(*unaborted_.begin())) forget(*unaborted_.begin());
  if (!unaborted_.empty()) return true;
  const Lock& lock = *call.command<Lock>();
  for (const Key& name : lock.names) {
    if (latest_before(call.serial, lock.mode, name) != unpaired_.end())
      unpaired_.emplace(lock.mode, name.bytes, call.serial, call.holder.id);
  }
  return false;
}

std::multiset<FailedLocks::Name>::iterator FailedLocks::latest_before(uint64_t serial, LockMode mode,
                                                                      const Key& name,
                                                                      std::optional<HolderId> only_of) {
  for (auto latest = unpaired_.lower_bound({mode, name.bytes, serial, {}}); latest != unpaired_.begin();) {
    const auto& [its_mode, its_name, its_serial, its_holder] = *--latest;
    if (its_mode != mode || its_name != name.bytes) break;
    if (!only_of || its_holder == only_of) return latest;
  }
  return unpaired_.end();
}

std::vector<Key> FailedLocks::pair_off(QueuedCall& call, const HeldLocks& held) {
  auto& unlock = std::get<Unlock>(std::get<Command>(call.work));
  const HolderId holder = call.holder.id;
  std::vector<Key> paired;
  std::erase_if(unlock.names, [&](const Key& name) {
    const auto only_of = held.has(name, unlock.mode, holder) ? std::optional(holder) : std::nullopt;
    const auto latest = latest_before(call.serial, unlock.mode, name, only_of);
    if (latest == unpaired_.end()) return false;
    const auto found = failures_.find(std::get<uint64_t>(*latest));
    unpaired_.erase(latest);
    if (found == failures_.end()) return false;
    found->second.withdrawn |= --found->second.unpaired == 0;
    paired.push_back(name);
    return true;
  });
  return paired;
}

void FailedLocks::forget(uint64_t serial) {
  forget_names(failures_.extract(serial).mapped(), serial);
  unaborted_.erase(serial);
  if (empty()) unpaired_.clear();
}

void FailedLocks::forget_names(const Failure& failure, uint64_t serial) {
  for (const Lock& lock : failure.locks) {
    for (const Key& name : lock.names) unpaired_.erase({lock.mode, name.bytes, serial, failure.holder});
  }
}

}  // namespace larch::client

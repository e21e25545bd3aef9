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
    add_names(each, lock.serial, failure.holder);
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
  add_names(*call.command<Lock>(), call.serial, call.holder.id);
  return false;
}

void FailedLocks::add_names(const Lock& lock, uint64_t serial, HolderId holder) {
  for (const Key& name : lock.names) {
    unpaired_.emplace(lock.mode, name.bytes, holder, serial, holder);
    unpaired_.emplace(lock.mode, name.bytes, std::nullopt, serial, holder);
  }
}

// Returns its call.
std::optional<uint64_t> FailedLocks::take_latest(uint64_t before, LockMode mode, const Key& name,
                                                 std::optional<HolderId> of) {
  const auto later = unpaired_.lower_bound({mode, name.bytes, of, before, {}});
  if (later == unpaired_.begin()) return std::nullopt;
  const auto [its_mode, its_name, under, serial, holder] = *std::prev(later);
  if (its_mode != mode || its_name != name.bytes || under != of) return std::nullopt;
  unpaired_.erase(unpaired_.find({mode, name.bytes, holder, serial, holder}));
  unpaired_.erase(unpaired_.find({mode, name.bytes, std::nullopt, serial, holder}));
  return serial;
}

std::vector<Key> FailedLocks::pair_off(QueuedCall& call, absl::FunctionRef<bool(const Key&)> handed_on) {
  auto& unlock = std::get<Unlock>(std::get<Command>(call.work));
  std::vector<Key> paired;
  if (empty()) return paired;
  std::erase_if(unlock.names, [&](const Key& name) {
    std::optional<uint64_t> lock = take_latest(call.serial, unlock.mode, name, call.holder.id);
    if (!lock && handed_on(name)) lock = take_latest(call.serial, unlock.mode, name, std::nullopt);
    const auto found = lock ? failures_.find(*lock) : failures_.end();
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
    for (const Key& name : lock.names) {
      unpaired_.erase({lock.mode, name.bytes, failure.holder, serial, failure.holder});
      unpaired_.erase({lock.mode, name.bytes, std::nullopt, serial, failure.holder});
    }
  }
}

}  // namespace larch::client

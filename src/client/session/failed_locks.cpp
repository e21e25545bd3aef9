#include "client/session/failed_locks.h"

#include <algorithm>

namespace larch::client {

void FailedLocks::on_failed(const QueuedCall& lock, bool aborted) {
  add(lock.serial, {lock.locks_taken(), lock.holder.id, lock.ticket, lock.withdrawn, 0, lock.serial},
      aborted);
}

void FailedLocks::add(uint64_t serial, Failure failure, bool aborted) {
  const auto [place, is_new] = failures_.emplace(serial, std::move(failure));
  if (!is_new) return;  // The steps of one turn share its serial.
  Failure& added = place->second;
  ++holders_[added.holder].failures;
  if (!aborted) unaborted_.insert(serial);
  forget_names(added, serial);
  added.unpaired = 0;
  for (const Lock& each : added.locks) {
    add_names(each, serial, added.holder);
    added.unpaired += each.names.size();
  }
}

void FailedLocks::bring_back(HolderId holder, uint64_t next_call) {
  auto found = put_by_.extract(holder);
  if (!found) return;
  for (auto& [serial, failure] : found.mapped()) {
    failure.ends_at = next_call;
    add(serial, std::move(failure), /*aborted=*/false);
  }
}

void FailedLocks::on_called_back(uint64_t serial) {
  const auto found = failures_.find(serial);
  if (found != failures_.end() && !found->second.ticket) on_taken(serial, found->second.holder);
}

void FailedLocks::on_taken(uint64_t serial, HolderId by) {
  if (!failures_.contains(serial)) return;
  on_told(failures_.rbegin()->first, by);
  forget(serial);
}

void FailedLocks::on_abort_taken(uint64_t serial, HolderId by) { on_told(serial, by); }

void FailedLocks::on_told(uint64_t through, HolderId by) {
  told_through_ = std::max(told_through_, through);
  if (const auto own = holders_.find(by); own != holders_.end())
    own->second.told_through = std::max(own->second.told_through, through);
  const auto own = put_by_.find(by);
  if (own == put_by_.end()) return;
  std::erase_if(own->second, [&](const auto& each) { return each.second.ends_at <= through; });
  if (own->second.empty()) put_by_.erase(own);
}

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
  return is_forsaken(failure.ticket) && (failure.withdrawn || failure.ends_at <= told_through_);
}

bool FailedLocks::remain() {
  while (!empty() && is_over(failures_.begin()->first)) end(failures_.begin()->first);
  return !empty();
}

bool FailedLocks::aborts(const QueuedCall& call) {
  if (!remain()) return false;
  if (!call.is<Lock>()) return true;
  while (!unaborted_.empty() && is_over(*unaborted_.begin())) end(*unaborted_.begin());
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

// One that is over.
void FailedLocks::end(uint64_t serial) {
  const uint64_t told_through = holders_.at(failures_.at(serial).holder).told_through;
  Failure failure = forget(serial);
  if (!failure.withdrawn && told_through < failure.ends_at)
    put_by_[failure.holder][serial] = std::move(failure);
}

FailedLocks::Failure FailedLocks::forget(uint64_t serial) {
  Failure failure = std::move(failures_.extract(serial).mapped());
  forget_names(failure, serial);
  unaborted_.erase(serial);
  if (--holders_.at(failure.holder).failures == 0) holders_.erase(failure.holder);
  if (empty()) unpaired_.clear();
  return failure;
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

#include "client/session/line.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace larch::client {
namespace {

void list_under(ByLock<std::set<uint64_t>>& index, const Lock& lock, uint64_t serial) {
  for (const Key& name : lock.names) index.of(lock.mode)[name.bytes].insert(serial);
}

void unlist_under(ByLock<std::set<uint64_t>>& index, const Key& name, LockMode mode, uint64_t serial) {
  const auto found = index.of(mode).find(name.bytes);
  if (found == index.of(mode).end()) return;
  found->second.erase(serial);
  if (found->second.empty()) index.of(mode).erase(found);
}

}  // namespace

void Line::on_made(const QueuedCall& call) {
  if (!call.holder.id || !call.holder.is_caller) return;
  if (call.is<Lock>() && !call.lasting) {
    last_locks_[call.holder.id] = call.serial;
  } else {
    last_locks_.erase(call.holder.id);
  }
}

bool Line::is_last_of_holder(const QueuedCall& call) const {
  const auto found = last_locks_.find(call.holder.id);
  return found != last_locks_.end() && found->second == call.serial;
}

void Line::on_ended(const QueuedCall& call) {
  const uint64_t serial = call.serial;
  if (is_last_of_holder(call) && !unread_.contains(serial)) last_locks_.erase(call.holder.id);
  const auto ended = waiters_.extract(serial);
  if (!ended) return;
  const Lock& lock = ended.mapped().lock;
  LARCH_CHECK(!ended.mapped().call);
  for (const Key& name : lock.names) unlist_under(wanted_, name, lock.mode, serial);
  stop_asking(serial, lock);
  for (auto at = at_waiters_.lower_bound({serial, 0}); at != at_waiters_.end() && at->first == serial; ++at)
    due_.insert(at->second);
}

// The last before it that wants one name, so that the waiters for a name form a chain.
uint64_t Line::waiter_ahead(const Lock& lock, uint64_t serial) const {
  uint64_t ahead = 0;
  const auto has_earlier = [&](const auto& /*name*/, LockMode /*mode*/, const std::set<uint64_t>& serials) {
    if (*serials.begin() < serial) ahead = *std::prev(serials.lower_bound(serial));
    return ahead != 0;
  };
  for (const Key& name : lock.names) {
    if (wanted_.any_against(name.bytes, lock.mode, has_earlier)) break;
  }
  return ahead;
}

// A holder of any lock passes the line, since those in it may be waiting for that one.
bool Line::is_behind_waiter(const QueuedCall& call) const {
  const auto* lock = call.command<Lock>();
  return lock != nullptr && !call.number && has_waiters() && !locks_.has_any(call.holder.id) &&
         waiter_ahead(*lock, call.serial) != 0;
}

const QueuedCall* Line::old_waiter_ahead(const QueuedCall& call, Instant since) const {
  if (!is_behind_waiter(call)) return nullptr;
  const Lock& lock = *call.command<Lock>();
  const QueuedCall* found = nullptr;
  const auto has_old = [&](const auto& /*name*/, LockMode /*mode*/, const std::set<uint64_t>& serials) {
    const Waiter& first = waiters_.at(*serials.begin());
    if (first.call && first.since < since) found = &*first.call;
    return found != nullptr;
  };
  for (const Key& name : lock.names) {
    if (wanted_.any_against(name.bytes, lock.mode, has_old)) break;
  }
  return found;
}

bool Line::closes_ring(const QueuedCall& call) const {
  if (!locks_.has_any(call.holder.id)) return false;
  std::set<HolderId> seen;
  std::vector<std::pair<const Lock*, HolderId>> due{{call.command<Lock>(), call.holder.id}};
  const auto follow = [&](HolderId rival) {
    const std::optional<uint64_t> serial = waiting_of(rival);
    if (serial && seen.insert(rival).second) due.emplace_back(&waiters_.at(*serial).lock, rival);
    return rival == call.holder.id;
  };
  while (!due.empty()) {
    const auto [lock, holder] = due.back();
    due.pop_back();
    for (const Key& name : lock->names) {
      if (locks_.any_rival(name.bytes, lock->mode, holder, follow)) return true;
    }
  }
  return false;
}

void Line::enter(QueuedCall call, Instant now, Instant ends) {
  const uint64_t serial = call.serial;
  Waiter& waiter =
      waiters_.try_emplace(serial, Waiter{*call.command<Lock>(), call.holder.id, now}).first->second;
  waiter.call = std::move(call);
  list_under(wanted_, waiter.lock, serial);
  stop_asking(serial, waiter.lock);
  set_end(serial, ends);
  due_.insert(serial);
}

void Line::set_end(uint64_t serial, Instant ends) {
  ends_.erase({std::exchange(waiters_.at(serial).ends, ends), serial});
  if (ends != kNever) ends_.emplace(ends, serial);
}

QueuedCall Line::take_out(uint64_t serial) {
  Waiter& waiter = waiters_.at(serial);
  list_under(asked_for_, waiter.lock, serial);
  move(serial, 0, nullptr);
  set_end(serial, kNever);
  return std::exchange(waiter.call, {}).value();
}

void Line::stop_asking(uint64_t serial, const Lock& lock) {
  for (const Key& name : lock.names) unlist_under(asked_for_, name, lock.mode, serial);
  for (const Key& name : lock.names) on_freed(name, lock.mode);
}

bool Line::is_asked_for(std::string_view name, LockMode mode) const {
  return asked_for_.any_against(name, mode, [](const auto&... /*any*/) { return true; });
}

// Returns whether anything is in its way.
bool Line::park(uint64_t serial) {
  const Waiter& waiter = waiters_.at(serial);
  const Lock& lock = waiter.lock;
  if (const uint64_t ahead = locks_.has_any(waiter.holder) ? 0 : waiter_ahead(lock, serial)) {
    move(serial, ahead, nullptr);
    return true;
  }
  const auto held = std::ranges::find_if(lock.names, [&](const Key& name) {
    return is_asked_for(name.bytes, lock.mode) || locks_.has_rival(name, lock.mode, waiter.holder);
  });
  if (held != lock.names.end()) move(serial, 0, &*held);
  return held != lock.names.end();
}

void Line::move(uint64_t serial, uint64_t ahead, const Key* held_name) {
  Waiter& waiter = waiters_.at(serial);
  const LockMode mode = waiter.lock.mode;
  due_.erase(serial);
  ready_.erase(serial);
  at_waiters_.erase({std::exchange(waiter.ahead, ahead), serial});
  if (ahead != 0) at_waiters_.emplace(ahead, serial);
  const Key* left = std::exchange(waiter.held_name, held_name);
  if (left != nullptr) unlist_under(at_names_, *left, mode, serial);
  if (held_name != nullptr) at_names_.of(mode)[held_name->bytes].insert(serial);
  if (left == nullptr) return;
  if (const auto rest = at_names_.of(mode).find(left->bytes); rest != at_names_.of(mode).end())
    wake(rest->first, mode, rest->second);
}

// One of those that are parked at a name, if any could have it. When that one moves on, it wakes the next.
void Line::wake(std::string_view name, LockMode mode, const std::set<uint64_t>& parked) {
  std::optional<HolderId> only;
  const auto is_second = [&](HolderId rival) { return std::exchange(only, rival).value_or(rival) != rival; };
  if (is_asked_for(name, mode) || locks_.any_rival(name, mode, std::nullopt, is_second)) return;
  const uint64_t serial = only ? waiting_of(*only).value_or(0) : *parked.begin();
  if (parked.contains(serial)) due_.insert(serial);
}

void Line::on_freed(const Key& name, LockMode mode) {
  at_names_.any_against(name.bytes, mode, [this](const auto&... group) {
    wake(group...);
    return false;
  });
}

void Line::on_any_freed() {
  for (const LockMode mode : {LockMode::exclusive, LockMode::shared}) {
    for (const auto& [name, parked] : at_names_.of(mode)) wake(name, mode, parked);
  }
}

std::optional<uint64_t> Line::take_turn() {
  for (;;) {
    while (!due_.empty()) {
      const uint64_t serial = due_.extract(due_.begin()).value();
      if (!park(serial)) ready_.insert(serial);
    }
    if (!asked_for_.empty() || ready_.empty()) return std::nullopt;
    const uint64_t serial = *ready_.begin();
    if (!park(serial)) return serial;
  }
}

QueuedCall* Line::find(uint64_t serial) {
  const auto found = waiters_.find(serial);
  return found != waiters_.end() && found->second.call ? &*found->second.call : nullptr;
}

std::vector<uint64_t> Line::waiting() const {
  std::vector<uint64_t> serials;
  for (const auto& [serial, waiter] : waiters_) {
    if (waiter.call) serials.push_back(serial);
  }
  return serials;
}

std::optional<uint64_t> Line::waiting_of(HolderId holder) const {
  const auto last = last_locks_.find(holder);
  const auto found = last == last_locks_.end() ? waiters_.end() : waiters_.find(last->second);
  return found != waiters_.end() && found->second.call ? std::optional(found->first) : std::nullopt;
}

void Line::keep_unread(const QueuedCall& call) {
  if (!call.ticket) return;
  unread_[call.serial] = {.work = call.work,
                          .serial = call.serial,
                          .ticket = call.ticket,
                          .holder = call.holder,
                          .withdrawn = call.withdrawn};
}

QueuedCall* Line::find_unread(uint64_t serial) {
  const auto found = unread_.find(serial);
  return found != unread_.end() ? &found->second : nullptr;
}

std::optional<QueuedCall> Line::take_unread(uint64_t serial) {
  auto taken = unread_.extract(serial);
  if (!taken) return std::nullopt;
  on_ended(taken.mapped());
  return std::move(taken.mapped());
}

std::optional<uint64_t> Line::unread_of(HolderId holder) const {
  const auto last = last_locks_.find(holder);
  if (last == last_locks_.end() || !unread_.contains(last->second)) return std::nullopt;
  return last->second;
}

}  // namespace larch::client

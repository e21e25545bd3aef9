// What becomes of a session's calls when a lock call fails. docs/sessions.md has the rules.
#include <algorithm>
#include <utility>

#include "client/loop/core.h"
#include "client/session/session.h"

namespace larch::client {
namespace {

Result cancelled() { return Result::failure(Status::cancelled, "the lock call was cancelled"); }

}  // namespace

Result Session::aborted() { return Result::failure(Status::aborted, "an earlier lock call failed"); }

void Session::note_failure(Call& call, bool was_aborted) {
  if (std::exchange(call.failure_noted, true)) return;
  failed_locks_.on_failed(call, was_aborted);
  if (const auto* lock = call.command<Lock>()) refusals_.on_failed(*lock, call.holder.id);
}

void Session::on_lock_failed(Call& call, const std::deque<Call>::iterator& behind) {
  if (call.failure_noted) return;
  if (call.holder.is_blocked && line_.is_last_of_holder(call)) {
    refusals_.on_failed(*call.command<Lock>(), call.holder.id);
    return line_.keep_unread(call);
  }
  note_failure(call);
  abort_from(behind);
}

void Session::abort_from(const std::deque<Call>::iterator& first) {
  std::for_each(first, calls_.end(), [this](Call& call) { abort(call); });
}

void Session::abort(Call& call) {
  if (call.is_lock_call()) note_failure(call, /*was_aborted=*/true);
  if (call.result) return;
  call.behind_failure = true;
  if (!gives_back(call) && !call.stands_alone) call.result = aborted();
}

// Whether the call frees something, other than what a failed lock call was to have got. Nobody would free it
// later, so it outlasts a failed lock and a timeout.
bool Session::gives_back(Call& call) {
  auto* command = std::get_if<Command>(&call.work);
  if (command == nullptr) return false;
  if (auto* unlock = std::get_if<Unlock>(command)) {
    if (call.stands_alone) return !unlock->names.empty();
    // A name that is held as well may be meant for that hold, and then `ok` for the others would be untrue.
    const std::vector<Key> paired =
        failed_locks_.pair_off(call, [&](const Key& name) { return was_handed(call, name); });
    return !unlock->names.empty() &&
           std::ranges::none_of(paired, [&](const Key& name) { return locks_.has(name, unlock->mode); });
  }
  if (call.is<UnlockAll>()) failed_locks_.on_unlock_all(call.serial);
  return call.is<UnlockAll, CloseSession, CloseView, RestoreWarning>();
}

// Whether an unlock's holder neither has the name nor has asked for it, so that it is another's lock.
bool Session::was_handed(const Call& unlock, const Key& name) const {
  const HolderId holder = unlock.holder.id;
  const LockMode mode = unlock.command<Unlock>()->mode;
  if (locks_.has(name, mode, holder) || refusals_.has(holder, name, mode)) return false;
  // The lock calls behind a failure are in FailedLocks.
  for (auto call = calls_.begin(); call != calls_.end() && !call->behind_failure; ++call) {
    const auto* lock = call->holder.id == holder ? call->command<Lock>() : nullptr;
    if (lock != nullptr && lock->mode == mode && std::ranges::count(lock->names, name) > 0) return false;
  }
  return true;
}

void Session::hear(const Receipt& receipt, Status status) {
  if (receipt.is_own) {
    line_.take_unread(receipt.serial);
    failed_locks_.on_taken(receipt.serial, caller().id);
    missed_.on_heard(receipt.serial);
    if (receipt.scope) receipt.scope->on_heard(receipt.serial);
  }
  if (status == Status::aborted) failed_locks_.on_abort_taken(receipt.serial, caller().id);
  if (receipt.on_failure_heard) receipt.on_failure_heard();
  publish_idleness();
}

void Session::cancel_lock() {
  // The grant may be on its way to a caller who will only give it back.
  if (just_warned_) return cancel_lock(last_serial_);
  const auto is_waiting = [](const Call& call) {
    return call.is<Lock>() && !call.is_orphan && !call.failure_noted;
  };
  auto lock = std::ranges::find_if(calls_, is_waiting);
  if (lock == calls_.end()) {
    if (const auto waiting = line_.waiting(); !waiting.empty()) return cancel_lock(waiting.front());
    leave_line();
    return failed_locks_.on_cancelled({});
  }
  cancel(*lock);
  // That one may be granted all the same, and a close would then wait behind the next.
  const auto close =
      std::find_if(lock, calls_.end(), [](const Call& call) { return call.is<CloseSession>(); });
  if (close == calls_.end()) return;
  while (++lock != close) {
    if (is_waiting(*lock)) cancel(*lock);
  }
}

void Session::cancel_lock(uint64_t serial) {
  if (Call* waiter = line_.find(serial)) {
    cancel(*waiter);
    return end_wait(serial, cancelled());
  }
  if (Call* unread = line_.find_unread(serial)) return cancel(*unread);
  if (serial == last_serial_) just_warned_ = false;
  failed_locks_.on_cancelled(serial);
  const auto lock = find_lock(serial);
  if (lock == calls_.end()) {
    const auto close = std::ranges::find_if(
        calls_, [](const Call& call) { return !call.number && call.is<CloseSession>(); });
    return keep_warning(serial, close, close != calls_.end() && close->is_orphan);
  }
  cancel(*lock);
  if (lock->number) return;
  // It may be behind a wait that has no end, so it is answered out of turn.
  Call call = std::move(*lock);
  const auto behind = calls_.erase(lock);
  --undecided_locks_;
  on_lock_failed(call, behind);
  line_.on_ended(call);
  failed_locks_.on_called_back(serial);
  if (call.done) call.done(std::move(call.result).value());
}

void Session::drop_lock(uint64_t serial) {
  cancel_lock(serial);
  if (const auto lock = find_lock(serial); lock != calls_.end() && !std::exchange(lock->is_dropped, true)) {
    on_lock_failed(*lock, lock + 1);
    lock->failure_noted = true;
    line_.on_ended(*lock);
    if (const Callback done = std::exchange(lock->done, {})) done(cancelled());
  }
  hear({serial, true}, Status::cancelled);
}

std::deque<QueuedCall>::iterator Session::find_lock(uint64_t serial) {
  return std::ranges::find_if(
      calls_, [&](const Call& call) { return call.serial == serial && call.is<Lock>() && !call.is_orphan; });
}

void Session::cancel(Call& lock) {
  core_.schedule(*this);
  // Without its ticket, the program may have made the call only to go on behind it.
  lock.withdrawn |= !is_forsaken(lock.ticket);
  if (lock.number) {
    lock.cancelling = true;  // Also with its answer here, since a grant's warning has to be kept.
    if (!lock.result) cancel_at_ = {};
  } else if (!lock.result) {
    lock.result = cancelled();
  }
}

// The cluster ends a warning when its holder unlocks or closes. That must not count if nobody has heard it.
void Session::note_warning(const Call& granted) {
  if (granted.is_orphan || granted.cancelling || silent_ || !options_.shows_warnings)
    return keep_warning(granted.serial, calls_.begin(), granted.is_orphan);
  just_warned_ = calls_.empty() && granted.serial == last_serial_;
  if (!granted.ticket) return;
  // It only grows while a program unlocks without reading its grants.
  if (unheard_warnings_.size() >= kMaxQueuedCalls) unheard_warnings_.erase(unheard_warnings_.begin());
  unheard_warnings_.insert(granted.serial);
}

void Session::keep_warning(uint64_t serial, const std::deque<Call>::iterator& before, bool as_orphan) {
  unheard_warnings_.erase(serial);
  std::vector<Key> names = locks_.take_warned(serial);
  if (names.empty()) return;
  calls_.insert(before, {.work = Command(RestoreWarning{std::move(names)}), .is_orphan = as_orphan});
  core_.schedule(*this);
}

void Session::restore_at_close(const std::weak_ptr<const RestoreWarning>& warning) {
  std::erase_if(unrepaired_, [](const auto& earlier) { return earlier.expired(); });
  unrepaired_.push_back(warning);
}

void Session::keep_warnings_before_close() {
  if (calls_.empty() || calls_.front().number || !calls_.front().is<CloseSession>()) return;
  while (!unheard_warnings_.empty()) keep_warning(*unheard_warnings_.begin(), calls_.begin(), has_orphans());
  for (const auto& each : std::exchange(unrepaired_, {})) {
    if (const auto warning = each.lock())
      calls_.push_front({.work = Command(*warning), .is_orphan = has_orphans()});
  }
}

}  // namespace larch::client

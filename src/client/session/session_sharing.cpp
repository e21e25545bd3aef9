// The threads or tasks that share a session exclude each other as sessions do: no lock is granted or sent
// while another holder has one that conflicts. The cluster can't see to that, as it knows only the session.
//
// Such a call can't wait in the queue, where the holder's unlock would be behind it. So it steps aside into
// a line, but only while its own holder has made no later call, which would otherwise pass it.
//
// A call that waits for another session does hold up the queue, since it would else lose its place in the
// cluster's. journal/holders.md has the attempt.
#include <algorithm>
#include <utility>

#include "base/parts.h"
#include "client/loop/core.h"
#include "client/session/session.h"

namespace larch::client {
namespace {

Result held_by_another(Status status, const std::string& more = "") {
  return Result::failure(status, "another thread or task of this session holds that lock" + more);
}

}  // namespace

Holder Session::caller() const { return options_.has_one_holder ? Holder{} : current_holder(); }

bool Session::is_caller_in_line() const {
  if (line_.empty() && !failed_locks_.any_put_by()) return false;
  const HolderId holder = caller().id;
  return line_.waiting_of(holder) || line_.unread_of(holder) || failed_locks_.has_put_by(holder);
}

bool Session::is_held_by_another(const Call& call) const {
  bool is_held = false;
  const auto test = [&](const Lock& lock) { is_held |= locks_.has_rival(lock, call.holder.id); };
  if (call.number) return false;
  if (const auto* lock = call.command<Lock>()) test(*lock);
  if (const auto* commit = call.command<Commit>()) for_each_part<Lock>(commit->locks, test);
  return is_held;
}

// A call that can't wait passes the line. But a stream of readers must not keep an editor there for good.
bool Session::starves_waiter(const Call& call) const {
  constexpr Duration kLongWait = 1s;
  const Call* waiter = line_.has_waiters() ? line_.old_waiter_ahead(call, core_.now() - kLongWait) : nullptr;
  return waiter != nullptr && is_held_by_another(*waiter);
}

Result Session::refusal_to_wait(const Call& call) {
  const auto* lock = call.command<Lock>();
  if (lock != nullptr && lock->timeout == 0ms) return held_by_another(Status::lock_timeout);
  return held_by_another(Status::deadlock,
                         ", and a call can't wait for it in a transaction, with later calls behind it, or "
                         "while it blocks an event loop");
}

// The caller is about to make a call, which must not pass its own lock call.
void Session::leave_line() {
  const Holder holder = caller();
  if (!holder.is_caller) return;
  failed_locks_.remain();  // Which puts by those that are over.
  if (failed_locks_.any_put_by()) failed_locks_.bring_back(holder.id, last_serial_ + 1);
  if (line_.empty()) return;
  if (const auto serial = line_.waiting_of(holder.id)) rejoin(*serial);
  if (const auto serial = line_.unread_of(holder.id)) {
    Call unread = line_.take_unread(*serial).value();
    note_failure(unread);
  }
}

// From here on it is as any other lock call.
void Session::rejoin(uint64_t serial) {
  const Instant ends = line_.end_of(serial);
  Call call = line_.take_out(serial);
  if (auto& timeout = std::get<Lock>(std::get<Command>(call.work)).timeout)
    timeout = std::max(std::chrono::ceil<std::chrono::milliseconds>(ends - core_.now()), 0ms);
  ++undecided_locks_;
  enqueue(std::move(call));
}

// A wait for a holder that awaits the waiter can't be seen, so one with no timeout ends at the session's.
Instant Session::end_of_wait(Call& call, Instant now) const {
  if (const auto& timeout = call.command<Lock>()->timeout)
    return now + std::min<std::chrono::milliseconds>(*timeout, kLongestTimedWait);
  call.was_held_by_another = is_held_by_another(call);
  if (!options_.give_up_after) return kNever;
  return now + std::clamp<Duration>(*options_.give_up_after, 1ms, kLongestTimedWait);
}

bool Session::step_aside() {
  Call& call = calls_.front();
  if (call.result || ended() || !call.is<Lock>() || !line_.is_last_of_holder(call)) return false;
  if (!is_held_by_another(call) && !line_.is_behind_waiter(call)) return false;

  const uint64_t serial = call.serial;
  const bool closes_ring = line_.closes_ring(call);
  const Instant ends = end_of_wait(call, core_.now());
  --undecided_locks_;
  line_.enter(take_out_front(), core_.now(), ends);
  if (closes_ring) end_wait(serial, held_by_another(Status::deadlock, ", and waits for one of the caller's"));
  return true;
}

// This failure aborts nobody else's calls.
void Session::end_wait(uint64_t serial, Result failure) {
  Call call = line_.take_out(serial);
  refusals_.on_failed(*call.command<Lock>(), call.holder.id);
  line_.keep_unread(call);
  line_.on_ended(call);
  untold_.push_back({std::move(call.done), std::move(failure)});
  core_.schedule(*this);
}

void Session::on_wait_over(uint64_t serial, Instant now) {
  Call& call = *line_.find(serial);
  if (call.command<Lock>()->timeout) {
    if (!line_.is_held_up(serial)) return rejoin(serial);  // Only the cluster knows whether it is free.
    return end_wait(serial, Result::failure(Status::lock_timeout, "the lock was not granted in time"));
  }
  if (call.was_held_by_another && is_held_by_another(call))
    return end_wait(serial, held_by_another(Status::unavailable, ", and the session's timeout has passed"));
  line_.set_end(serial, end_of_wait(call, now));
}

void Session::move_line(Instant now) {
  if (ended()) {
    for (const uint64_t serial : line_.waiting()) rejoin(serial);
  }
  while (line_.first_end() <= now) on_wait_over(line_.first_to_end(), now);
  if (const auto serial = line_.take_turn()) rejoin(*serial);
}

}  // namespace larch::client

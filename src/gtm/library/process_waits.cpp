// How the process waits for the cluster, and for locks.
#include <absl/cleanup/cleanup.h>

#include <utility>

#include "gtm/gnp/holds.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/host.h"
#include "gtm/library/locks/lock_commands.h"
#include "gtm/library/process.h"
#include "gtm/library/rewind/alarm.h"
#include "gtm/library/rewind/rewind.h"
#include "tree/move_position.h"

namespace larch::gtm {
namespace {

// Nearly every call is answered within the first wait, which therefore asks the kernel nothing.
constexpr Duration kFirstWait = 10ms;
// Only so that it notices a lease that is sure again. Thousands may wait, and looks would starve their agent.
constexpr Duration kLongestDoze = 10s;
// The cluster ends a wait by itself, unless its clock has stood still. To cancel it costs two more calls.
constexpr Duration kLatestTimeout = 500ms;
// A failover or an agent's restart raises no error. By now it is an outage.
constexpr Duration kLongestDelay = 10s;
// A lease counts from before the outage began, so it is in doubt up to this long before kLongestDelay is
// over.
constexpr Duration kLongestDoubt = 3s;

Result not_granted(const LockWait& wait) {
  return wait.has_timed_out() || wait.must_yield()
             ? Result::failure(Status::lock_timeout, "the time ran out")
             : Result::failure(Status::cancelled, "the wait for the lock was interrupted");
}

Timeout time_left(const LockWait& wait) {
  if (wait.deadline == kNever) return {};
  return std::max(std::chrono::ceil<std::chrono::milliseconds>(wait.deadline - BootClock::now()), 1ms);
}

}  // namespace

Result Process::interrupted() {
  return Result::failure(Status::cancelled, "the wait for the cluster was interrupted");
}

std::optional<Result> Process::await_turn(Ticket& claim, const Condition& gives_up) {
  std::optional<Result> turn = await_result(claim, gives_up);
  if (turn) floor_.on_turn(*turn);
  return turn;
}

// A job interrupt can wait, as the program is to go on afterwards as if nothing had happened.
bool Process::must_stop_waiting() const {
  return interpreter_.event() != 0 && !interpreter_.has_job_interrupt();
}

Process::Condition Process::ends_read() {
  return [this, earliest = BootClock::now() + kLongestDelay] {
    return must_stop_waiting() && has_come(earliest);
  };
}

// Failovers are only a delay, even if one follows another.
bool Process::is_in_outage() {
  const bool is_in_doubt = session_->state() == SessionState::in_doubt;
  doubted_since_ =
      is_in_doubt ? std::max(std::min(doubted_since_, BootClock::now()), session_->sure_until()) : kNever;
  return is_in_doubt && has_come(doubted_since_ + kLongestDoubt);
}

Process::Condition Process::ends_lock(Condition is_over) {
  return [this, is_over = std::move(is_over), last = kNever]() mutable {
    if (last == kNever && is_over()) last = BootClock::now() + kLongestCancel;
    return is_in_outage() && has_come(last);
  };
}

// Not its timeout, which would tell the program that somebody has the lock.
Process::Condition Process::breaks_off(const LockWait& wait) {
  return ends_lock([this, &wait] { return wait.must_yield() || must_stop_waiting(); });
}

Result Process::lock(Lock request, const LockWait& wait) {
  if (!request.is_berth.value) before_awaited_call();
  const auto must_end = [&] { return wait.has_timed_out() || wait.must_yield() || must_stop_waiting(); };
  const auto is_overdue = [&] {
    return (wait.deadline == kNever || has_come(wait.deadline + kLatestTimeout)) && wait.has_timed_out();
  };
  const Condition gives_up = breaks_off(wait);
  for (std::optional<Instant> deadlocked_since;; run_postponed_handlers()) {
    if (!settle(gives_up)) return interrupted();
    const bool is_last = wait.has_timed_out();
    bool over = must_end();
    request.timeout = over ? Timeout(0ms) : time_left(wait);
    Command command = request;
    if (std::optional<Result> covered = session().try_execute(command)) return std::move(*covered);
    note_routine();
    const Instant sent = before_request();
    asking_.emplace(LockCall{session().start(std::move(command)), {request.names, request.mode}});
    const auto is_done = [&] {
      if (!asking_) return true;
      if (!over && (over = wait.must_yield() || must_stop_waiting() || is_overdue())) session_->cancel_lock();
      return gives_up();
    };
    std::optional<Result> result = await_result(asking_->ticket, is_done, /*is_slow=*/request.is_berth.value);
    if (!asking_) continue;
    if (!result) {
      withdraw_lock();
      return interrupted();
    }
    asking_.reset();
    floor_.on_reply(*result);
    floor_.on_fresh_reply(*result, sent);
    const Status status = result->status;
    if (status != Status::ok) floor_.on_input();  // Its timeout is a clock.
    if (status != Status::deadlock && status != Status::cancelled && status != Status::lock_timeout)
      return std::move(*result);
    // The cluster may never have seen the call, and only it can say that the names are busy.
    if (status == Status::cancelled && !is_last && wait.has_timed_out()) continue;
    if (over || wait.has_timed_out()) return not_granted(wait);
    if (status == Status::lock_timeout) continue;  // The engine's timer has yet to ring.
    if (status == Status::deadlock && wait.ends_at_deadlock) return std::move(*result);
    deadlocked_since = deadlocked_since.value_or(BootClock::now());
    if (BootClock::now() - *deadlocked_since >= gnp::kDeadlockPatience) return std::move(*result);
    sleep_for(gnp::kDeadlockRetry);
  }
}

// It may have been granted. If not, the client drops the unlock.
void Process::withdraw_lock() {
  if (!asking_) return;
  session_->cancel_lock(asking_->ticket.call());
  abandoned_.push_back(std::move(asking_->ticket));
  abandon(session_->start(std::move(asking_->undo)));
  asking_.reset();
}

// They are held only if the session still is, and any read finds that out.
Result Process::confirm_locks(const LockWait& wait) {
  if (state() == SessionState::live) return {};
  before_awaited_call();
  const Condition gives_up = breaks_off(wait);
  if (!settle(gives_up)) return interrupted();
  Ticket ticket = session().start(Read(Get{kPositionNode}));
  std::optional<Result> result = await_until(ticket, gives_up);
  return result ? std::move(*result) : interrupted();
}

void Process::pass_on_warning() {
  if (abandoned_.empty()) session().cancel_lock();
}

void Process::give_back(const std::vector<Key>& names) {
  for (auto part = names.begin(); part != names.end();) {
    const auto end = part + std::min<ptrdiff_t>(names.end() - part, kMaxLockNames);
    Command unlock = Unlock{{std::exchange(part, end), end}};
    if (abandoned_.empty() && session().try_execute(unlock)) continue;
    abandoned_.push_back(session_->give_back(std::get<Unlock>(std::move(unlock))));
  }
  if (!names.empty() && !settle(ends_lock([] { return true; }))) watch(abandoned_.back());
}

bool Process::has_come(Instant time) {
  if (BootClock::now() >= time) return true;
  next_look_ = std::min(next_look_, time);
  return false;
}

void Process::watch(Ticket& ticket) {
  if (!ticket.notifies()) ticket.notify_on_loop(end_doze);
}

// It sleeps until the answer, a signal, or the first time that any condition has asked about.
std::optional<Result> Process::await_result(Ticket& ticket, const Condition& gives_up, bool is_slow) {
  bool is_long = false;
  const absl::Cleanup wake_watchdog = [&] {
    if (is_long) rewind::on_long_wait(false);
  };
  for (Duration patience = is_slow ? Duration() : kFirstWait;; patience = {}) {
    if (std::optional<Result> result = ticket.take(patience)) {
      doubted_since_ = kNever;
      return result;
    }
    rewind::on_long_wait(is_long = true);
    watch(ticket);
    next_look_ = BootClock::now() + kLongestDoze;
    if (is_told_to_stop()) session_->cancel_lock();
    // A stop must be served before the program hears of this, so no transaction may hold it back.
    if (speculation_ != nullptr) speculation_->while_waiting();
    if (is_told_to_stop()) {
      // A write is never given up, and what the program did after it must not be undone if it applies.
      if (gives_up || has_come(end_of_goodbye()))
        return Result::failure(Status::outcome_unknown, "the process is being stopped");
    } else {
      run_postponed_handlers();
      if (gives_up && gives_up()) return std::nullopt;
    }
    // No signal tells of these.
    for (const Instant time : {session_->sure_until(), rewind::deferred_alarm()}) has_come(time);
    if (rewind::has_checkpoint()) has_come(lock_deadline());
    doze(next_look_ - BootClock::now());
  }
}

}  // namespace larch::gtm

// No run is cut inside a transaction. This is what is done instead.
#include <csignal>

#include "base/check.h"
#include "base/planted.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/guards/interrupts.h"
#include "gtm/library/locks/lock_commands.h"
#include "gtm/library/rewind/alarm.h"
#include "gtm/library/runs/runs.h"
#include "gtm/library/transactions/long_turn.h"

namespace larch::gtm {
namespace {

using rewind::Cause;
using Outcome = Tally::Outcome;

// A transaction holds up the timer and signals for this long. Then it is made again, with awaited calls.
constexpr Duration kLongestTransaction = 500ms;
constexpr Duration kLongestColdTransaction = 5s;
constexpr Duration kNextLookWhileHolding = 100ms;
constexpr Duration kTimerSlack = 10ms;
constexpr Duration kLatestTimeout = 5s;  // One that was due before that has been served.
constexpr Duration kLatestInterrupt = 5s;
constexpr size_t kFallbacksOfTransaction = 3;

}  // namespace

void Runs::before_transaction(bool can_restart) {
  if (is_guarding() || !is_enabled()) return;
  holds_output_ = !can_restart;
  bool may_run = true;
  if (is_open() && try_.transactions + 1 == cut_before_) {
    cut("transaction");
    may_run = may_run_alone_ && advance_.take(longest_transaction());
  } else if (!try_.overdue.empty()) {
    cut(try_.overdue);
  }
  let_output_out();
  // An awaited transaction would meet the same conflicts.
  if (fallbacks_ < kFallbacksOfTransaction) awaited_ = 0;
  // A handler that ran now would leave its interrupt to be served inside the transaction.
  const int held_signal = holds_output_ && !is_open() && is_postponed(SIGUSR1) ? SIGUSR1 : 0;
  if (held_signal != 0) check_failure();
  if (may_run && held_signal == 0) want_even_if_unpaid();
  if (is_open()) {
    try_.is_alone = is_first_call();
    ++try_.transactions;
    try_.outer.clear();
    try_.shortest_timeout = Duration::max();
    try_.only_tried.clear();
    try_.transaction_began = BootClock::now();
    try_.transaction_waited = {};
    try_.timeout_at_transaction = timeout_time();
    return rewind::set_deadline(deadline_ = run_.due());
  }
  advance_.give_back();
  advance_.forget_wants();
  process_.begin_instant();
  if (!can_checkpoint(held_signal)) return;
  owed_ = Owed::guard;
  throw Leave();
}

void Runs::note_time_limit() {
  if (is_guarding()) longest_transaction_ = longest_transaction();
}

void Runs::after_transaction() {
  LARCH_CHECK(is_open() && run_.level() == 0 && output_.empty());
  lulls_.on_call();
  if (!planted(Bug::clock_passes_transaction)) order_input();
  set_deadline();
}

void Runs::stop_before_transaction(std::string_view cause, bool may_run_alone, const Key& culprit) {
  LARCH_CHECK(is_open() && try_.transactions > 0);
  cut_before_ = try_.transactions;
  may_run_alone_ = may_run_alone;
  lose(Owed::same_try, Outcome::uncuttable, cause, culprit);
}

// The engine flushes a terminal by a timer, 300 ms after a write. That can wait for as long as held output
// can. So can a job interrupt and the end of a freeze, after which the program goes on as before.
bool Runs::holds_signals() {
  if (!is_guarding() || !holds_output_ || has_postponed_other_than({SIGALRM, SIGUSR1, SIGCONT})) return false;
  if (is_postponed(SIGUSR1)) interrupted_ = std::min(interrupted_, BootClock::now());
  if (BootClock::now() - kLatestInterrupt >= interrupted_) return false;
  // All the engine's timers share that alarm, and the program's own must ring in time.
  const Instant soon = BootClock::now() + kTimerSlack;
  const Instant began = try_.transaction_began;
  if (longest_transaction_ > 0s && soon >= began + longest_transaction_) return false;
  if (soon >= timeout_time() && timeout_time() + kLatestTimeout >= began) return false;
  output_.begin_hold();
  return true;
}

// Until the transaction has ended. One that is alone holds up nothing, but a guess may have doomed it to
// loop.
bool Runs::can_put_off(Cause cause) {
  const Instant now = BootClock::now();
  if (is_postponed(SIGCONT)) output_.on_wait();
  if ((cause != Cause::signal && cause != Cause::deadline) || now >= output_.due()) return false;
  if (cause == Cause::deadline ? is_guarding() : holds_signals()) return true;
  const Duration age = now - try_.transaction_began;
  if (cause == Cause::signal || !try_.is_alone) return age < kLongestTransaction;
  return (!run_.has_assumed() && !early_.are_any() && !advance_.has_any()) ||
         (age - try_.transaction_waited < kLongestTransaction && age < kLongestColdTransaction);
}

// In a wait, which a handler may be the one to end.
void Runs::keep_guard_if_able() {
  output_.on_wait();
  if ((rewind::has_waiting_signal() && !holds_signals()) || BootClock::now() >= output_.due()) become_idle();
}

void Runs::while_waiting() {
  if (!is_guarding() || owed_ != Owed::nothing) return;
  lock_has_timed_out();  // That takes back its alarm.
  const auto is_stuck = [this] {
    return output_.is_stuck(is_postponed(SIGALRM) || BootClock::now() >= rewind::deferred_alarm());
  };
  // A file passes over such a waiter.
  if (process_.is_asking_for_lock() && is_stuck()) {
    process_.withdraw_lock();
    return await_screen(is_stuck);
  }
  keep_guard_if_able();
  // Nothing tells when a screen is paused. And what it holds back has several limits.
  if (output_.due() != kNever) process_.has_come(BootClock::now() + kNextLookWhileHolding);
}

void Runs::end_guard() {
  if (is_guarding()) become_idle();
}

void Runs::lose_guarded(const Key& culprit) {
  has_met_write_ = !culprit.empty();
  lose(Owed::guarded_try, Outcome::refused, "transaction", culprit);
}

}  // namespace larch::gtm

#include "gtm/library/runs/runs.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/planted.h"
#include "gtm/library/engine/signals.h"

namespace larch::gtm {
namespace {

using rewind::Cause;
using Outcome = Tally::Outcome;
using Step = Run::Next::Step;

constexpr Duration kNextLook = 1ms;
// After this, a wait that can be given up is taken for an outage, in which timeouts and signals must work.
constexpr Duration kOutage = 1s;
// A fallback awaits no more calls than this, doubled for each one since a run last applied.
constexpr size_t kAwaitedCalls = 64;
constexpr size_t kMostDoublings = 12;

}  // namespace

// A long queue is no reason to give up: the awaited calls would only make it longer.
Process::Condition Runs::in_outage() {
  return [this, earliest = BootClock::now() + kOutage] {
    return (rewind::has_waiting_signal() || process_.state() != SessionState::live) &&
           process_.has_come(earliest);
  };
}

Result Runs::Source::read_at(const Read& read, Process::When when) {
  const Tally::Wait wait(runs.tally_, &read);
  if (!rewind::has_checkpoint()) return process.read(read);
  const Instant began = BootClock::now();
  if (when != Process::When::at_floor) process.ask_early();
  Result answer = process.read(read, runs.in_outage(), when);
  if (when != Process::When::at_floor && answer.ok()) runs.early_.add(read, !!answer.provenance.copy);
  const Duration took = BootClock::now() - began;
  runs.try_.transaction_waited += took;
  runs.try_.excused += took;
  runs.lulls_.on_wait(took);
  runs.output_.on_wait();
  // No leased cache would have held a node that is new, or that keeps changing.
  const auto* guess = std::get_if<Guess>(&read);
  if (answer.provenance.is_guess ||
      (guess != nullptr && process.floor().follows() && (guess->expects_nothing || !guess->wants_lease)))
    runs.ledger_.on_guess();
  return answer;
}

void Runs::enable(std::function<bool()> is_in_transaction) {
  if (!is_enabled()) return;
  is_in_transaction_ = std::move(is_in_transaction);
  rewind::set_owner(*this);
  process_.set_speculation(*this);
}

// For each call that would otherwise be awaited.
bool Runs::should_begin() {
  if (mode_ != Mode::idle || !is_enabled() || failure_ || is_in_transaction_()) return false;
  if (awaited_ > 0) {
    --awaited_;
    return false;
  }
  // An outage prevents only a run. A transaction that awaits its calls still needs its checkpoint.
  return can_checkpoint() && process_.is_ready();
}

bool Runs::pays() {
  if (mode_ != Mode::idle || !is_enabled() || drill_.is_on() ||
      !ledger_.awaits_call(rewind::cost_of_checkpoint()))
    return true;
  rewind::shed_memory();
  return false;
}

bool Runs::can_checkpoint(int held_signal) {
  if (const std::string_view obstacle = rewind::why_impossible(); !obstacle.empty()) {
    tally_.on_obstacle(obstacle);
    return false;
  }
  // Or the signal that ended the last run would end each later one too.
  run_postponed_handlers(held_signal);
  return !is_told_to_stop() && !output_.has_unheard_loss() && process_.has_lasting_session();
}

void Runs::want(bool is_scratch) {
  check_failure();
  const bool is_awaited = !is_scratch && !planted(Bug::write_passes_output) && makes_way_for_output();
  !is_awaited&& pays() ? want_even_if_unpaid() : count_call();
}

void Runs::want_even_if_unpaid() {
  check_failure();
  if (should_begin()) {
    owed_ = Owed::run;
    throw Leave();
  }
  count_call();
}

void Runs::count_call() {
  ledger_.on_call();
  if (!is_open()) return;
  lulls_.on_call();
  if (!is_in_transaction_()) ++try_.calls;
}

void Runs::check_failure() {
  if (failure_) or_throw(*std::exchange(failure_, std::nullopt));
}

void Runs::pay() {
  if (owed_ != Owed::run && owed_ != Owed::guard) rewind::go_back();
  begin(std::exchange(owed_, Owed::nothing) == Owed::run ? Mode::trying : Mode::guarding);
}

void Runs::begin(Mode mode) {
  LARCH_CHECK(mode_ == Mode::idle && owed_ == Owed::nothing && !run_.is_open());
  LARCH_CHECK(!is_in_transaction_() && !claim_ && output_.empty());
  LARCH_CHECK(mode == Mode::trying || !advance_.has_any());
  mode_ = mode;
  cut_before_ = cut_before_names_ = 0;
  interrupted_ = kNever;
  tally_.begin_try();
  ledger_.before_checkpoint();
  if (rewind::checkpoint()) return after_rewind();
  if (is_open()) {
    drill_.begin_run();
    lulls_.begin_run();
    run_.begin();
    if (!waits_.berth().empty()) run_.on_berth(waits_.berth());
  }
  begin_try();
}

void Runs::after_rewind() {
  Owed owed = std::exchange(owed_, Owed::nothing);
  LARCH_CHECK(owed >= Owed::next_try && (owed == Owed::guarded_try) == is_guarding());
  LARCH_CHECK(!is_in_transaction_() && (!claim_ || owed == Owed::next_try));
  if (!planted(Bug::keep_rewound_output)) output_.discard();
  if (owed == Owed::same_try) run_.start_over();
  if (std::optional<Ticket> claim = std::move(claim_)) {
    claim_.reset();
    ledger_.on_claim();
    const Tally::Wait wait(tally_);
    if (const auto turn = process_.await_turn(*claim, in_outage())) {
      run_.on_claimed(*turn);
    } else {
      tally_.end_try(Outcome::fell_back, "outage");
      owed = Owed::awaiting;
      awaited_ = 1;
    }
  }
  if (owed != Owed::awaiting) return begin_try();
  if (run_.is_open()) send(run_.abandon());
  become_idle();
  advance_.give_back();
}

void Runs::begin_try() {
  const Instant now = BootClock::now();
  try_ = {.transaction_began = now, .began = now, .computed_before = processor_time()};
  deadline_ = kNever;
  has_met_write_ = false;
  tally_.on_rewound();
  early_.begin_try();
  process_.begin_instant();
  if (!is_open()) return;
  lulls_.begin_try();
  ledger_.begin_try();
  counters_.begin_try();
  drill_.begin_try();
  set_deadline();
}

void Runs::become_idle() {
  LARCH_CHECK(owed_ == Owed::nothing && !run_.is_open());  // Or it would make final what never applied.
  mode_ = Mode::idle;
  rewind::drop();
  output_.flush();
}

void Runs::after_call() {
  ++try_.answers;
  if (run_.is_ahead_of_facts() && !planted(Bug::routine_ignores_assumptions)) rewind::shut_out_routines();
  set_deadline();
}

void Runs::after_spared_wait() {
  ledger_.on_spared_wait();
  try_.has_acted = true;
  if (!planted(Bug::clock_passes_writes)) order_input();
  after_call();
}

// What the program has done must apply before it looks outside. An open transaction has yet to do its writes.
void Runs::order_input() {
  if (try_.has_acted && !is_in_transaction_()) rewind::shut_out_input();
}

void Runs::set_deadline() {
  const Instant due = std::min({run_.due(), drill_.after_call(), lull()});
  if (due != deadline_) rewind::set_deadline(deadline_ = due);
}

// Others may be waiting for such a lock. So its unlock is not to share the fate of the action's rest, which
// may wait for reads, or for a turn behind those others.
Instant Runs::lull() const {
  if (!is_free()) return kNever;
  return try_.frees_brief_lock ? try_.began : lulls_.due(ledger_.trip(), try_.answers);
}

void Runs::on_input() {
  has_brief_lock_ = false;
  process_.floor().on_input();
}

// Else a busy machine would cut runs under their locks, and each such holder would stop a crowd.
bool Runs::excuse_idleness() {
  const Instant now = BootClock::now();
  const Duration idle = now - try_.began - (processor_time() - try_.computed_before) - try_.excused;
  if (idle < kNextLook || drill_.is_on()) return false;
  try_.excused += idle;
  run_.excuse(idle);
  lulls_.on_wait(idle);
  const Instant due = std::min(run_.due(), lull());
  if (due > now) rewind::set_deadline(deadline_ = due);
  return due > now;
}

void Runs::must_settle(Cause cause, std::string_view what) {
  at_edge();
  if (cause == Cause::deadline && is_open() && !has_output() && !is_in_transaction_() && excuse_idleness())
    return;
  if (is_guarding()) {
    can_put_off(cause) ? rewind::set_deadline(output_.due()) : become_idle();
  } else if (cause == Cause::fault && !drill_.dooms_try()) {
    fall_back(try_.calls, what);
  } else if (!drill_.dooms_try() && is_in_transaction_() && can_put_off(cause)) {
    try_.overdue = what;
    rewind::set_deadline(BootClock::now() + kNextLook);
  } else if (must_end_before_names(cause)) {
    cut_before_names_ = try_.lock_commands;
    lose(Owed::same_try, Outcome::uncuttable, what);
  } else {
    end(what);
  }
  at_edge();
}

// The run applies later. So a reading that follows what it has done or assumed must still be true then.
bool Runs::allows_clock(bool is_input_shut_out) {
  if (!is_open()) return true;
  if (!is_input_shut_out && (!run_.is_ahead_of_facts() || planted(Bug::clock_ignores_assumptions)))
    return true;
  if (owed_ != Owed::nothing || !run_.take_reading(clock_resolution(), has_brief_lock_)) return false;
  set_deadline();
  return true;
}

void Runs::after_barrier() {
  awaited_ = 0;  // A fallback may take a shorter path than its tries did.
  early_.on_progress();
  ledger_.on_barrier();
}

void Runs::before_awaited_call() {
  cut("call");
  follows_run_ = false;
  output_.on_wait();
  tally_.on_awaited_call(awaited_ > 0 ? "fell_back" : ledger_.awaits_read({}) ? "unpaid" : "call");
}

void Runs::cut(std::string_view cause) {
  if (is_open() && !end(cause)) throw Leave();
}

// Gives nothing if a rewind is owed.
std::optional<Result> Runs::end(std::string_view cause, std::optional<Increment> last) {
  if (owed_ != Owed::nothing) return std::nullopt;
  if (drill_.dooms_try()) {
    lose(Owed::same_try, Outcome::drilled, cause);
    return std::nullopt;
  }
  if (is_in_transaction_()) {
    const bool is_for_earlier_calls = cause == "deadline" || std::ranges::count(rewind::kInputs, cause) > 0;
    stop_before_transaction(cause, !try_.is_alone && is_for_earlier_calls);
    return std::nullopt;
  }
  const std::vector<Key> spare = advance_.all_but(try_.kept);
  if (!spare.empty() && !planted(Bug::keep_locks_in_advance) && !run_.unlock({spare})) {
    fall_back(try_.calls, cause);
    return std::nullopt;
  }
  try_.has_changed |= last || !spare.empty();
  const bool needs_no_commit = !last && early_.are_all_of_try();
  if (needs_no_commit && !early_reads_stand(cause)) return std::nullopt;
  if (last) ledger_.on_spared_wait();
  const bool is_at_lull = BootClock::now() >= lull();
  if (cause == "deadline" && !is_at_lull) run_.fall_due();
  if (planted(Bug::output_passes_commit)) output_.flush();
  if (!needs_no_commit) follows_run_ = !last;
  Run::Next next = run_.end(std::move(last));
  while (next.step == Step::ask) {
    const Instant sent = BootClock::now();
    std::optional<Result> answer = exchange(std::move(next.calls));
    ledger_.on_commit(BootClock::now() - sent);
    if (!answer) {
      fall_back(1, "outage");
      return std::nullopt;
    }
    next = run_.on_answer(std::move(*answer));
  }
  if (next.step == Step::try_again && !next.calls.empty()) {
    for (larch::Call& call : next.calls) claim_.emplace(process_.start(std::move(call)));
    claim_->notify_on_loop(end_doze);
  } else {
    send(std::move(next.calls));
  }
  if (next.step == Step::go_on) {
    tally_.end_try(Outcome::applied, cause, {}, try_.calls);
    if (try_.answers > 0) fallbacks_ = 0;
    early_.on_progress();
    lulls_.on_applied();
    const bool fell_due = cause == "deadline";
    // A transaction takes a checkpoint in any case.
    if (try_.transactions == 0 && !drill_.is_on() && !needs_no_commit)
      ledger_.on_applied(run_.lost_tries() > 0 && (!try_.has_locked || (fell_due && !is_at_lull)), fell_due);
    if (!try_.kept.empty()) has_brief_lock_ = true;
    if (try_.has_locked) waits_.on_granted();
    advance_.on_handed_over();
    process_.check_holds({try_.kept.begin(), try_.kept.end()});
    if (try_.transactions > 0) advance_.forget_wants();
    become_idle();
    return std::move(next.result);
  }
  if (next.step == Step::try_again && next.result.number == kRanLate) {
    lose(Owed::next_try, Outcome::late, cause);
    return std::nullopt;
  }
  lulls_.on_refused(is_at_lull ? try_.answers : 0);
  counters_.on_lost(next.result.key);
  has_met_write_ = next.result.status == Status::conflict && next.result.number != kLockIsTaken &&
                   next.result.number != kLockWasFreed;
  if (next.step == Step::try_again) {
    lose(Owed::next_try, Outcome::refused, cause, next.result.key);
  } else if (next.step == Step::await_calls) {
    fall_back(try_.calls, cause, next.result.key);
  } else {
    failure_ = std::move(next.result);
    lose(Owed::awaiting, Outcome::failed, cause);
  }
  return std::nullopt;
}

// As with awaited calls, an outage can end the wait for reads and locks, but not that for a write.
std::optional<Result> Runs::exchange(std::vector<larch::Call> calls) {
  const Tally::Wait wait(tally_);
  if (try_.has_changed && !planted(Bug::give_up_sent_writes)) return process_.exchange(std::move(calls));
  std::optional<Result> answer = process_.exchange(std::move(calls), in_outage());
  // They may yet be granted.
  if (!answer && !try_.kept.empty() && !planted(Bug::keep_given_up_locks))
    process_.send(Command(Unlock{{try_.kept.begin(), try_.kept.end()}}));
  return answer;
}

void Runs::send(std::vector<larch::Call> calls) {
  for (larch::Call& call : calls) process_.send(std::move(call));
}

void Runs::lose(Owed then, Outcome outcome, std::string_view cause, const Key& culprit) {
  LARCH_CHECK(mode_ != Mode::idle && rewind::has_checkpoint());
  owed_ = then;
  tally_.end_try(outcome, cause, culprit, try_.calls);
}

void Runs::fall_back(size_t calls, std::string_view cause, const Key& culprit) {
  awaited_ = std::clamp<size_t>(calls, 1, kAwaitedCalls << std::min(fallbacks_++, kMostDoublings));
  lose(Owed::awaiting, Outcome::fell_back, cause, culprit);
}

}  // namespace larch::gtm

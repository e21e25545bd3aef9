#include "gtm/library/process.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <unistd.h>

#include <utility>

#include "base/check.h"
#include "gtm/gnp/holds.h"
#include "gtm/library/engine/routine_name.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/host.h"
#include "gtm/library/jobs/jobs.h"
#include "gtm/library/locks/lock_commands.h"
#include "gtm/library/rewind/rewind.h"
#include "tree/move_position.h"
#include "tree/transaction/guesses.h"

namespace larch::gtm {
namespace {

// Nearly every call is answered within the first wait, which therefore asks the kernel nothing.
constexpr Duration kFirstWait = 10ms;
constexpr Duration kLongestWait = 100ms;
// Thousands may wait for one lock, and their looks would starve the agent. So a long wait dozes between them.
constexpr Duration kWaitBeforeDozing = 2s;
constexpr Duration kLongestDoze = 500ms;
constexpr Duration kLongestGoodbye = 5s;
// A failover or an agent's restart raises no error. By now it is an outage.
constexpr Duration kLongestDelay = 10s;
// In an outage, a lock call that is to end waits this long for its outcome.
constexpr Duration kLongestCancel = 1s;
// A lease counts from before the outage began, so it is in doubt up to this long before kLongestDelay is
// over.
constexpr Duration kLongestDoubt = 3s;
// There may be hundreds of processes, and what they keep is mostly an index of the agent's shared ranges.
constexpr size_t kCacheBytes = 4 << 20;

// All the engine's timers share one alarm, and its signal doesn't end the client's wait.
Duration time_to_next_look(Duration longest = kLongestWait) {
  if (const Duration left = lock_deadline() - BootClock::now(); left > 0s && left < longest) return left;
  const Duration left = time_to_alarm();
  return left > 0s ? std::min<Duration>(left + 100us, longest) : longest;
}

Result interrupted() {
  return Result::failure(Status::cancelled, "the wait for the cluster was interrupted");
}

Result not_granted(const LockWait& wait) {
  return wait.has_timed_out() || wait.must_yield()
             ? Result::failure(Status::lock_timeout, "the time ran out")
             : Result::failure(Status::cancelled, "the wait for the lock was interrupted");
}

// Only a small write goes by escrow.
std::optional<std::vector<Span>> spans_if_small(const Command& command) {
  constexpr size_t kMostUpdates = 256;
  const size_t updates = updates_of(command).size();
  const auto* commit = std::get_if<Commit>(&command);
  if (updates > kMostUpdates || (commit != nullptr ? commit->parts > 0 : updates == 0)) return std::nullopt;
  return spans_written(command);
}

Timeout time_left(const LockWait& wait) {
  if (wait.deadline == kNever) return {};
  return std::max(std::chrono::ceil<std::chrono::milliseconds>(wait.deadline - BootClock::now()), 1ms);
}

}  // namespace

std::optional<Result> Process::refusal_in_transaction() const {
  if (interpreter_.transaction_level() == 0) return std::nullopt;
  return Result::failure(Status::invalid, "this call can be no part of a transaction");
}

bool Process::has_own_job(std::string_view key) const {
  if (own_job_.empty()) own_job_ = Key{std::string(1, '\0')}.child(interpreter_.job().string()).bytes;
  return key.find(own_job_) != std::string_view::npos;
}

Session& Process::session() {
  settle({});
  if (session_) return *session_;
  if (!client_)
    client_ = Client({.agents = {settings_.agent}, .cache_bytes = kCacheBytes, .on_signal = take_job_signal});
  session_.emplace(client_->start_session(
      {.shows_warnings = false, .has_one_holder = true, .wants_reprieves = settings_.reopens}));
  // So that the agent has its first news by the first read.
  floor_.want_to_follow(*session_, speculation_ != nullptr);
  return *session_;
}

void Process::note_routine() {
  if (!session_ || forked_) return;
  const uintptr_t header = header_of(interpreter_.frame());
  if (std::exchange(noted_routine_, header) != header || session_->wants_routine())
    session_->set_routine(routine_named_by(header));
}

Result Process::read(const Read& read) {
  if (!abandoned_.empty() && !settle(ends_read())) return interrupted();
  session();
  if (std::optional<Result> cached = try_read(read)) return std::move(*cached);
  return ask(read, ends_read(), When::at_floor);
}

Result Process::read(const Read& read, const Condition& gives_up, When when) {
  if (!settle(gives_up)) return interrupted();
  return prefer_copy(read, ask(read, gives_up, when), when);
}

Result Process::ask(const Read& read, const Condition& gives_up, When when) {
  renew_floor_if_due();
  // Only the leader answers a claim.
  const auto* claim = std::get_if<Claim>(&read);
  const bool has_floor = floor_.follows() && claim == nullptr;
  Ticket ticket = !has_floor ? start(read) : session_->start(read, floor_for(read, when));
  std::optional<Result> answer = await_result(ticket, gives_up);
  if (!answer) return interrupted();
  // That kind is only about answers that it has had already.
  if (claim == nullptr || claim->unwritten.empty()) floor_.on_answer(*answer);
  return std::move(*answer);
}

std::optional<Result> Process::await_turn(Ticket& claim, const Condition& gives_up) {
  std::optional<Result> turn =
      await_dozing(claim, gives_up, BootClock::now() + kLongestWait, kNever, /*ends_doze=*/true);
  if (turn) floor_.on_turn(*turn);
  return turn;
}

void Process::renew_floor() {
  const bool has_runs = speculation_ != nullptr && !forked_ && !exiting_;
  floor_.renew(*session_, has_runs ? speculation_->should_follow() : Floor::Follow::no);
}

bool Process::renew_floor_if_due() {
  const bool is_due = floor_.is_due(BootClock::now());
  if (is_due) renew_floor();
  return is_due;
}

Instant Process::before_request() {
  renew_floor_if_due();
  return BootClock::now();
}

bool Process::is_behind() {
  if (!session_) return false;
  if (floor_.has_input()) renew_floor();
  return floor_.is_behind(*session_);
}

void Process::begin_instant() {
  if (session_ && floor_.has_input()) renew_floor();
  floor_.begin_instant();
}

Result Process::prefer_copy(const Read& read, Result answer, When when) {
  if (!answer.ok() || answer.provenance.is_guess || answer.provenance.copy) return answer;
  const auto* guess = std::get_if<Guess>(&read);
  return try_read(guess != nullptr ? question_of(*guess) : read, when).value_or(std::move(answer));
}

std::optional<Result> Process::try_read(const Read& read, When when) {
  if (!session_) return std::nullopt;
  if (floor_.has_input()) renew_floor();
  std::optional<Result> answer = read_copy(read, when);
  if (!answer && floor_.follows() && renew_floor_if_due()) answer = read_copy(read, when);
  if (answer) floor_.on_answer(*answer);
  return answer;
}

client::Floor Process::floor_for(const Read& read, When when) const {
  if (when == When::at_floor) return floor_.whole();
  return when == When::early ? floor_.early(read) : floor_.before_own_writes();
}

std::optional<Result> Process::read_copy(const Read& read, When when) {
  if (!floor_.follows()) return session_->try_read(read);
  // Their replies have yet to raise the floor.
  if (!abandoned_.empty()) return std::nullopt;
  return session_->try_read(read, floor_for(read, when));
}

bool Process::has_lasting_session() const {
  if (!session_ || forked_ || exiting_) return false;
  const SessionState state = session_->state();
  return state == SessionState::live || state == SessionState::in_doubt;
}

bool Process::is_ready() {
  if (!has_lasting_session() || session_->state() != SessionState::live) return false;
  return settle([last = BootClock::now() + kLongestWait] { return BootClock::now() >= last; });
}

Result Process::read_page(Walk& walk) {
  if (!settle(ends_read())) return interrupted();
  Ticket ticket = walk.start_next_page();
  return await_until(ticket, ends_read()).value_or(interrupted());
}

Result Process::execute(Command command) {
  before_awaited_call();
  if (std::optional<Result> result = session().try_execute(command)) return std::move(*result);
  const Instant sent = before_request();
  auto written = floor_.follows() ? spans_if_small(command) : std::nullopt;
  Ticket ticket = session_->start(std::move(command));
  Result reply = *await_until(ticket, {}, std::move(written));
  floor_.on_fresh_reply(reply, sent);
  return reply;
}

Result Process::execute_all(std::vector<Command> commands) {
  before_awaited_call();
  session();
  return *exchange({std::make_move_iterator(commands.begin()), std::make_move_iterator(commands.end())});
}

std::optional<Result> Process::exchange(std::vector<larch::Call> calls, const Condition& gives_up) {
  const Instant sent = before_request();
  const auto* only = floor_.follows() && calls.size() == 1 ? std::get_if<Command>(&calls.front()) : nullptr;
  auto written = only != nullptr ? spans_if_small(*only) : std::nullopt;
  std::list<Ticket> tickets;
  for (larch::Call& call : calls) tickets.push_back(start(std::move(call)));
  std::optional<Result> result;
  for (; !tickets.empty(); tickets.pop_front()) {
    result = await_until(tickets.front(), gives_up, std::exchange(written, {}));
    if (!result) break;
  }
  for (Ticket& ticket : tickets) abandon(std::move(ticket));
  if (result) floor_.on_fresh_reply(*result, sent);
  return result;
}

// A job interrupt can wait, as the program is to go on afterwards as if nothing had happened.
bool Process::must_stop_waiting() const {
  return interpreter_.event() != 0 && !interpreter_.has_job_interrupt();
}

Process::Condition Process::ends_read() const {
  return [this, earliest = BootClock::now() + kLongestDelay] {
    return must_stop_waiting() && BootClock::now() >= earliest;
  };
}

// Failovers are only a delay, even if one follows another.
bool Process::is_in_outage() {
  const Instant now = BootClock::now();
  doubted_since_ = session_->state() == SessionState::in_doubt ? std::min(doubted_since_, now) : kNever;
  return now - kLongestDoubt >= doubted_since_;
}

Process::Condition Process::ends_lock(Condition is_over) {
  return [this, is_over = std::move(is_over), last = kNever]() mutable {
    if (last == kNever && is_over()) last = BootClock::now() + kLongestCancel;
    return is_in_outage() && BootClock::now() >= last;
  };
}

// Not its timeout, which would tell the program that somebody has the lock.
Process::Condition Process::breaks_off(const LockWait& wait) {
  return ends_lock([this, &wait] { return wait.must_yield() || must_stop_waiting(); });
}

Result Process::lock(std::vector<Key> names, LockMode mode, const LockWait& wait) {
  before_awaited_call();
  const auto must_end = [&] { return wait.has_timed_out() || wait.must_yield() || must_stop_waiting(); };
  const Condition gives_up = breaks_off(wait);
  for (std::optional<Instant> deadlocked_since;; run_postponed_handlers()) {
    if (!settle(gives_up)) return interrupted();
    const bool is_last = wait.has_timed_out();
    bool over = must_end();
    Command command = Lock{names, mode, over ? Timeout(0ms) : time_left(wait)};
    if (std::optional<Result> covered = session().try_execute(command)) return std::move(*covered);
    note_routine();
    const Instant sent = before_request();
    asking_.emplace(LockCall{session().start(std::move(command)), {names, mode}});
    const auto is_done = [&] {
      if (!asking_) return true;
      if (!over && (over = must_end())) session_->cancel_lock();
      return gives_up();
    };
    std::optional<Result> result =
        await_dozing(asking_->ticket, is_done, BootClock::now() + kWaitBeforeDozing, wait.deadline);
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

void Process::check_holds(const std::vector<Key>& names) const {
  if (!names.empty()) LARCH_CHECK(session_->holds_all(names) || !has_lasting_session());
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
  if (!names.empty() && !settle(ends_lock([] { return true; }))) abandoned_.back().notify_on_loop([] {});
}

// Nobody will wait for it soon, so the client's thread has to send it.
void Process::abandon(Ticket ticket) {
  ticket.notify_on_loop([] {});
  abandoned_.push_back(std::move(ticket));
}

// A call that is made behind a lock call would fail with it.
bool Process::settle(const Condition& gives_up) {
  for (; !abandoned_.empty(); abandoned_.pop_front()) {
    if (!await_until(abandoned_.front(), gives_up)) return false;
  }
  return true;
}

Result Process::await(Ticket ticket, const std::function<void()>& meanwhile) {
  return *await_until(ticket, [&] {
    if (meanwhile) meanwhile();
    return false;
  });
}

std::optional<Result> Process::await_until(Ticket& ticket, const Condition& gives_up,
                                           std::optional<std::vector<Span>> written) {
  std::optional<Result> result = await_result(ticket, gives_up);
  if (result) floor_.on_reply(*result, std::move(written));
  return result;
}

// It dozes only between those times, and only while the lease is sure, since an outage is told by the clock.
std::optional<Result> Process::await_dozing(Ticket& ticket, const Condition& gives_up, Instant from,
                                            Instant until, bool ends_doze) {
  bool is_long = false;
  const absl::Cleanup wake_watchdog = [&] {
    if (is_long) rewind::on_long_wait(false);
  };
  for (Duration patience = kFirstWait;;) {
    if (std::optional<Result> result = ticket.take(patience)) {
      doubted_since_ = kNever;
      return result;
    }
    rewind::on_long_wait(is_long = true);
    if (is_told_to_stop()) {
      session_->cancel_lock();
      // The stop must be served before the program hears of this, so no transaction may hold it back.
      if (speculation_ != nullptr) speculation_->while_waiting();
      return Result::failure(Status::outcome_unknown, "the process is being stopped");
    }
    // The alarm may ring just after the handlers have run, and they may set another.
    patience = time_to_next_look();
    if (speculation_ != nullptr) speculation_->while_waiting();
    run_postponed_handlers();
    patience = std::min(patience, time_to_next_look());
    if (gives_up && gives_up()) return std::nullopt;
    const Instant now = BootClock::now();
    if (now < from || now + kLongestDoze >= until || session_->state() != SessionState::live) continue;
    if (!std::exchange(ends_doze, true)) ticket.notify_on_loop(end_doze);
    doze(time_to_next_look(kLongestDoze));
    patience = {};
  }
}

void Process::free_locks_at_exit() {
  if (!session_ || forked_ || closed_ || std::exchange(has_freed_locks_, true)) return;
  // Only a close is sure to follow a lock call that may be unanswered.
  if (kept_until_close_.empty() || is_told_to_stop() || !abandoned_.empty()) return close();
  Ticket ticket = start(Command(Commit{.locks = {UnlockAll{}, Lock{{kept_until_close_}}}}));
  const std::optional<Result> result = ticket.take(kLongestCancel);
  if (!result) return abandon(std::move(ticket));
  if (!result->ok()) close();
}

void Process::close() {
  if (!session_ || forked_ || std::exchange(closed_, true)) return;
  session_->hurry_counts();
  session_->cancel_lock();
  (void)session_->start(Command(CloseSession{})).take(kLongestGoodbye);
}

void tell_user(std::string_view code, std::string_view text) {
  const std::string line = fmt::format("%LARCH-{}, {}\n", code, text);
  [[maybe_unused]] const ssize_t written = ::write(STDERR_FILENO, line.data(), line.size());
}

void give_up(std::string_view code, std::string_view text) {
  tell_user(code, text);
  ::_exit(EXIT_FAILURE);
}

}  // namespace larch::gtm

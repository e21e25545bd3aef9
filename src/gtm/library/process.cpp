#include "gtm/library/process.h"

#include <fmt/core.h>
#include <sys/time.h>
#include <unistd.h>

#include <thread>
#include <utility>

#include "gateway/gnp/holds.h"
#include "gtm/library/signals.h"

namespace larch::gtm {
namespace {

// Nearly every call is answered within the first wait, which therefore asks the kernel nothing.
constexpr Duration kFirstWait = 10ms;
constexpr Duration kLongestWait = 100ms;
constexpr Duration kLongestGoodbye = 5s;
// A failover or an agent's restart raises no error. By now it is an outage.
constexpr Duration kLongestDelay = 10s;
// There may be hundreds of processes, and what they keep is mostly an index of the agent's shared ranges.
constexpr size_t kCacheBytes = 4 << 20;

// All the engine's timers share one alarm, and its signal doesn't end the client's wait.
Duration time_to_next_look() {
  itimerval alarm{};
  ::getitimer(ITIMER_REAL, &alarm);
  const Duration left =
      std::chrono::seconds(alarm.it_value.tv_sec) + std::chrono::microseconds(alarm.it_value.tv_usec);
  return left > 0s ? std::min<Duration>(left + 100us, kLongestWait) : kLongestWait;
}

}  // namespace

std::optional<Result> Process::refusal_in_transaction() const {
  if (!interpreter_.is_in_transaction() || settings_.ignore_transactions) return std::nullopt;
  return Result::failure(Status::invalid,
                         "Larch can't roll back a transaction, so it takes no update or lock after TSTART");
}

Session& Process::session() {
  if (!session_) {
    session_ = Client({.agents = {settings_.agent}, .cache_bytes = kCacheBytes}).start_session();
    if (deferring_) deferring_session_ = session_->deferring();
  }
  return deferring_ ? *deferring_session_ : *session_;
}

Result Process::read(const Read& read) {
  if (std::optional<Result> cached = session().try_read(read)) return std::move(*cached);
  return await(session().start(read), {}, kLongestDelay);
}

Result Process::execute(Command command, const std::function<void()>& meanwhile) {
  may_have_deferred_ = deferring_;
  if (std::optional<Result> result = session().try_execute(command)) return std::move(*result);
  return await(session().start(std::move(command)), meanwhile);
}

// A job interrupt can wait, as the program is to go on afterwards as if nothing had happened.
bool Process::must_stop_waiting() const {
  const uint8_t event = interpreter_.event();
  return event != 0 && event != settings_.layout.job_interrupt;
}

Result Process::lock(std::vector<Key> names, LockMode mode, const std::function<bool()>& has_timed_out) {
  const auto is_over = [&] { return has_timed_out() || must_stop_waiting(); };
  for (std::optional<Instant> deadlocked_since;; run_postponed_handlers()) {
    bool over = is_over();
    Result result = execute(Lock{names, mode, over ? Timeout(0ms) : Timeout()}, [&] {
      if (!over && (over = is_over())) session().cancel_lock();
    });
    const Status status = result.status;
    if (status != Status::deadlock && status != Status::cancelled && status != Status::lock_timeout)
      return result;
    if (has_timed_out()) return Result::failure(Status::lock_timeout, "the time ran out");
    if (over) return Result::failure(Status::cancelled, "the wait for the lock was interrupted");
    deadlocked_since = deadlocked_since.value_or(BootClock::now());
    if (BootClock::now() - *deadlocked_since >= gnp::kDeadlockPatience) return result;
    std::this_thread::sleep_for(gnp::kDeadlockRetry);
  }
}

Result Process::await(Ticket ticket, const std::function<void()>& meanwhile, Duration may_cancel) {
  const Instant began = BootClock::now();
  for (Duration patience = kFirstWait;;) {
    if (std::optional<Result> result = ticket.take(patience)) {
      // A lost write must not surface as an M error at this later line.
      if (!result->ok()) barrier();
      return std::move(*result);
    }
    if (is_told_to_stop()) {
      session().cancel_lock();
      return Result::failure(Status::outcome_unknown, "the process is being stopped");
    }
    // The alarm may ring just after the handlers have run, and they may set another.
    patience = time_to_next_look();
    run_postponed_handlers();
    patience = std::min(patience, time_to_next_look());
    if (meanwhile) meanwhile();
    if (must_stop_waiting() && BootClock::now() - began >= may_cancel) {
      barrier();
      return Result::failure(Status::cancelled, "the wait for the cluster was interrupted");
    }
  }
}

void Process::await_deferred() {
  const SignalsPostponed postponed;
  if (session_->has_deferred()) {
    Ticket ticket = session_->start_barrier();
    std::optional<Result> result;
    for (Instant last = kNever; !result && BootClock::now() < last; result = ticket.take(kLongestWait)) {
      if (is_told_to_stop()) last = std::min(last, BootClock::now() + kLongestGoodbye);
    }
    if (!result || !result->ok())
      give_up("F-UNSAVED", "this program's last changes may not have been saved, so it has been ended");
  }
  may_have_deferred_ = false;
}

void Process::stop_deferring(std::string_view reason) {
  barrier();
  if (std::exchange(deferring_, false))
    tell_user("I-NODEFER", fmt::format("each write is awaited, as {}", reason));
}

void Process::use_private_scratch(pid_t job) {
  private_scratch_ = settings_.folder / kPrivateFolder / fmt::format("{}.dat", job);
  ::setenv(kScratchVariable, private_scratch_.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
}

void Process::close() {
  if (!session_ || forked_) return;
  barrier();
  if (!private_scratch_.empty()) ::unlink(private_scratch_.c_str());
  session_->cancel_lock();
  session_->start(CloseSession{}).take(kLongestGoodbye);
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

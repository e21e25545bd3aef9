// What becomes of a session's calls when their time runs out. Those that were sent go on as orphans.
#include <fmt/core.h>

#include <algorithm>

#include "client/loop/core.h"
#include "client/session/session.h"

namespace larch::client {
namespace {

constexpr Duration kWaitForRoom = 200ms;
constexpr ptrdiff_t kMostWaitsForRoom = 10;  // A commit waits once more for each part that goes again.

Result ended_because(std::string_view cause) {
  return Result::failure(
      Status::expired,
      fmt::format(
          "the session ended: a write of unknown outcome was refused for want of disk space or time, and {}",
          cause));
}

bool has_failed_for_good(const QueuedCall& call) {
  return !call.result->ok() && call.result->status != Status::unavailable;
}

// Orphans are sent one at a time, so each retry during an outage would cost a round trip after it.
bool is_retry_of(const QueuedCall& earlier, const QueuedCall& call) {
  if (earlier.settled || earlier.result || earlier.behind_failure || call.scope != QueuedCall::InScope::no)
    return false;
  return (earlier.is<UnlockAll>() && call.is<UnlockAll>()) ||
         (earlier.is<CloseSession>() && call.is<CloseSession>());
}

}  // namespace

// Gives back what was granted to a caller who has gone.
void Session::undo_grant(const Call& call) {
  if (!call.result->ok()) return;
  const auto undo = [&](Command command) {
    calls_.insert(after_numbered(), {.work = std::move(command),
                                     .stands_alone = call.is_dropped,
                                     .holder = call.holder,
                                     .is_orphan = call.is_orphan});
  };
  for (Lock& lock : call.locks_taken()) undo(Unlock{std::move(lock.names), lock.mode});
  if (call.is<OpenView>()) undo(CloseView{ViewId{call.result->number}});
}

// What the library has sent for itself must not use up the time of a call that comes later.
void Session::begin_wait() {
  const bool is_awaited = last_awaited_ != 0 && !calls_.empty() && calls_.front().serial <= last_awaited_;
  if (is_awaited || !barriers_.empty()) return;
  waiting_since_ = kNever;
  if (!calls_.empty()) core_.schedule(*this);
}

Instant Session::give_up_time(Instant now) {
  if (!options_.give_up_after || calls_.empty() || (calls_.back().is_orphan && barriers_.empty()))
    return waiting_since_ = kNever;
  waiting_since_ = std::min(waiting_since_, now);
  Instant start = waiting_since_;
  const auto* lock = !has_orphans() && calls_.front().number ? calls_.front().command<Lock>() : nullptr;
  if (lock != nullptr && lock->timeout && *lock->timeout < kLongestTimedWait) {
    start += *lock->timeout;
  } else if (lock != nullptr) {
    // It may be waiting its turn for as long as the cluster is heard.
    start = std::max(start, lease_.heard_until());
  }
  return start + std::min<Duration>(*options_.give_up_after, kLongestTimedWait);
}

// Ends every unanswered call, so that none takes effect without the ones before it.
void Session::give_up() {
  if (released_) {
    abandon();
    return;
  }
  std::deque<Call> kept;
  for (Call& call : calls_) {
    const bool fails_as_lock = call.is_lock_call() && !call.is_orphan;
    if (fails_as_lock) note_failure(call);
    if (call.is<Lock>()) line_.on_ended(call);
    const bool keep = call.is_orphan || call.number || call.scope == InScope::accepted ||
                      (!call.result && gives_back(call));
    if (!keep) on_scoped_call_ended(call, call.result.value_or(given_up(false)));
    if (call.done || fails_as_lock) {
      const bool granted = fails_as_lock || call.is<OpenView>();  // And so about to be undone.
      untold_.push_back({std::exchange(call.done, {}),
                         call.result && !granted ? *call.result : given_up(keep && !call.is<OpenView>()),
                         fails_as_lock ? std::optional(call.serial) : std::nullopt,
                         call.is_command() ? std::nullopt : std::optional(call.serial)});
    }
    if (keep && call.is<Lock>()) {
      call.cancelling = true;
      cancel_at_ = {};
    }
    call.is_orphan = true;
    if (keep && (kept.empty() || !is_retry_of(kept.back(), call))) kept.push_back(std::move(call));
  }
  for (const uint64_t serial : line_.waiting()) end_wait(serial, given_up(false));
  for (Barrier& barrier : std::exchange(barriers_, {})) {
    (barrier.scope ? *barrier.scope : missed_).on_barrier_given_up(barrier.after, missed_);
    untold_.push_back({std::move(barrier.done), given_up(true)});
  }
  calls_ = std::move(kept);
  reads_in_flight_ = 0;
  undecided_locks_ = 0;
  last_awaited_ = 0;
  waiting_since_ = kNever;
}

// A step whose place was given up fares as if it had been there.
void Session::give_up_in_place(Call step) {
  const bool keep = !step.result && gives_back(step);
  untold_.insert(untold_.begin() + open_place_.value().steps++,
                 {.done = std::exchange(step.done, {}),
                  .result = step.result.value_or(given_up(keep)),
                  .place = step.is_command() ? std::nullopt : std::optional(step.serial)});
  if (!keep) return;
  const auto later = std::find_if(after_numbered(), calls_.end(), [&](const Call& call) {
    return !call.is_orphan || call.serial > step.serial || call.is<CloseSession>();
  });
  step.is_orphan = true;
  calls_.insert(later, std::move(step));
  core_.schedule(*this);
}

Result Session::given_up(bool may_apply) const {
  const std::string cause = core_.trouble();
  if (may_apply)
    return Result::failure(Status::outcome_unknown, cause + "; the request may have applied, or may yet");
  return Result::failure(Status::unavailable, cause + "; the request did not apply");
}

void Session::drop_calls() {
  undecided_locks_ = 0;
  for (Call& call : std::exchange(calls_, {})) {
    if (call.number && !call.result) {
      if (call.is<Lock>()) core_.send(wire::Cancel{credentials_, call.number});
      call.result = Result::failure(Status::outcome_unknown, "the session was abandoned");
    }
    if (call.is<Lock>()) line_.on_ended(call);
    on_scoped_call_ended(call, call.result.value_or(refusal_));
    if (call.done) untold_.push_back({std::move(call.done), call.result.value_or(refusal_)});
  }
}

// Whether a close, or an unlock that has timed out, is held up. Neither may apply without the write, so the
// session ends instead, and its lease frees its locks and warns their next holders.
bool Session::must_let_go() const {
  return std::ranges::any_of(calls_, [this](const Call& call) {
    return call.is<CloseSession>() || (call.is_orphan && call.is_unlock() && !call.result && !locks_.empty());
  });
}

// For each call that has been answered.
void Session::note_parts(Call& call) {
  const auto* part = call.command<CommitPart>();
  // The commit knows only that a part is missing.
  if (call.parts() > 0 && call.result->status == Status::unavailable) {
    if (const auto failed = std::ranges::find_if(parts_, has_failed_for_good); failed != parts_.end())
      call.result = failed->result;
  }
  if (part == nullptr || part->position == 0) parts_.clear();
  if (part != nullptr && call.number)
    parts_.push_back({.work = std::move(call.work), .result = call.result, .serial = call.serial});
}

bool Session::goes_again(const Call& call) const {
  if (!call.needs_room || !call.result || ended()) return false;
  return call.parts() == 0 ||
         (call.parts() == parts_.size() && std::ranges::none_of(parts_, has_failed_for_good));
}

// An orphan has found the disks full, or its parts gone. Its caller was told that it may yet apply, and later
// calls count on that. The refusals used up their numbers, so the writes go again under new ones. Returns
// false until every call that was sent has its reply.
bool Session::resend_refused_writes() {
  const auto after_sent = after_numbered();
  if (!std::all_of(calls_.begin(), after_sent, [](const Call& call) { return call.result.has_value(); }))
    return false;
  const auto was_refused = [](const Call& call) {
    return call.result->status == Status::unavailable || call.is<CommitPart>() ||
           (call.is<Lock>() && !call.result->ok());
  };
  if (!std::all_of(calls_.begin(), after_sent, was_refused)) {
    end(Phase::expired, ended_because("a call that was pipelined behind it was not"));
    return true;
  }
  // The first refusal may be from long ago.
  if (std::exchange(calls_.front().waited_for_room, true) && must_let_go()) {
    end(Phase::expired, ended_because("an unlock or a close could not wait for it"));
    return true;
  }
  confirmed_ = last_number_;
  std::for_each(calls_.begin(), after_sent, [](Call& call) {
    call.number = {};
    if (call.needs_room || call.is<CommitPart>()) call.result.reset();
  });
  if (calls_.front().parts() == 0) parts_.clear();
  resume_at_ = core_.now() + kWaitForRoom * std::min(1 + std::ssize(parts_), kMostWaitsForRoom);
  for (; !parts_.empty(); parts_.pop_back())
    calls_.push_front(
        {.work = std::move(parts_.back().work), .serial = parts_.back().serial, .is_orphan = true});
  return true;
}

}  // namespace larch::client

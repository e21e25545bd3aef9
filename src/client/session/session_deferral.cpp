// The calls that a session answers without waiting for the cluster: deferred writes and covered locks.
// A lock is covered if the session holds that name in that mode, or it or an ancestor exclusively. The
// request that unlocks a cover also takes the locks that outlive it. docs/performance.md has deferral's
// rules.
#include <utility>

#include "base/check.h"
#include "base/planted.h"
#include "client/loop/core.h"
#include "client/session/session.h"

namespace larch::client {
namespace {

constexpr Duration kLongestHold = 1ms;  // Of a batch, for more writes to join it.

}  // namespace

bool Session::may_answer_at_once(const Command& command, Deferral deferral) {
  return std::holds_alternative<Lock>(command) || std::holds_alternative<Unlock>(command) ||
         (deferral == Deferral::yes && can_be_deferred(command));
}

std::optional<Result> Session::try_execute(Command& command, Deferral deferral, const DeferredScope& scope) {
  const auto* lock = std::get_if<Lock>(&command);
  const auto* unlock = std::get_if<Unlock>(&command);
  const bool defers = deferral == Deferral::yes && can_be_deferred(command);
  if (!may_answer_at_once(command, deferral) || !has_only_batches()) return std::nullopt;
  const Instant now = core_.now();
  if (state_at(now) != SessionState::live || failed_locks_.remain() || is_caller_in_line())
    return std::nullopt;
  // A lock has to fail in the queue, where it takes the calls behind it along.
  if (std::optional<Result> refusal = refusal_of(command)) return lock != nullptr ? std::nullopt : refusal;
  // Nor does it run ahead of a refusal, which would then end the session.
  if (core_.foresees_refusal(command)) return std::nullopt;
  just_warned_ = false;

  const Holder holder = caller();
  if (lock != nullptr) return line_.has_waiters() ? std::nullopt : take_covered(*lock, holder);
  if (meets_anothers(command, holder.id)) return std::nullopt;
  if (unlock != nullptr && locks_.is_covered(*unlock)) {
    free_counts(std::get<Unlock>(std::move(command)), holder);
  } else if (defers && unacknowledged_.may_be_unacknowledged()) {
    if (!frees_locks(command)) {
      on_new_write(scope);
      ++writes_made_;
    }
    accept(now, batch_for(std::move(command), holder));
  } else {
    return std::nullopt;
  }
  return Result{};
}

std::optional<Result> Session::take_covered(const Lock& lock, Holder holder) {
  std::optional<Result> grant = locks_.take_covered(lock, holder);
  if (grant) refusals_.on_granted(holder.id, locks_);
  return grant;
}

Batch Session::batch_for(Command&& command, Holder holder) {
  if (auto* unlock = std::get_if<Unlock>(&command)) return free_counts(std::move(*unlock), holder);
  if (auto* group = std::get_if<Atomic>(&command)) return {std::move(group->updates)};
  auto* update = std::get_if<Update>(&command);
  Batch batch = update == nullptr ? locks_.release_all() : Batch{};
  update == nullptr ? line_.on_any_freed() : batch.updates.push_back(std::move(*update));
  return batch;
}

void Session::accept(Instant now, Batch&& batch) {
  const Load load = Load::of(batch);
  const bool frees = batch.unlock_all || !batch.unlocks.empty();
  unacknowledged_ = unacknowledged_ + load;
  const bool is_closed =
      calls_.empty() || calls_.back().number || labels_.has_changed_since(calls_.back().serial);
  Call* last = is_closed ? nullptr : &calls_.back();
  Batch* open = last == nullptr ? nullptr : &std::get<Batch>(std::get<Command>(last->work));
  if (open != nullptr && (last->load + load).fits_one_batch(grain_) && may_append(*open, batch)) {
    append(*open, std::move(batch));
    last->load = last->load + load;
  } else {
    calls_.push_back({.work = Command(std::move(batch)), .scope = InScope::accepted, .load = load});
    ++batches_;
    ++core_.batches_;
    last_in_scope_ = calls_.back().serial = ++last_serial_;
    hold_until_ = now + kLongestHold;
    core_.schedule(*this);
  }
  if (frees) send_batch_now();  // Somebody may be waiting.
}

void Session::send_batch_now() {
  hold_until_ = {};
  core_.schedule(*this);
}

void Session::join_scope(Call& call, DeferredScope scope) {
  if (!(call.is_write() || call.is_unlock() || std::holds_alternative<Turn>(call.work))) return;
  if (!call.is_unlock()) on_new_write(scope);
  call.scope = InScope::awaited;
  call.awaited_in = std::move(scope);
  last_in_scope_ = call.serial;
}

void Session::on_refused_at_once(const DeferredScope& scope, const Result& failure) {
  on_new_write(scope);
  last_in_scope_ = ++last_serial_;
  scope->on_failed(last_serial_, failure);
  missed_.on_failed(last_serial_, failure);
}

void Session::on_new_write(const DeferredScope& scope) {
  missed_.on_new_write();
  if (scope) scope->on_new_write();
}

// An unlock that has reached its turn gives up the covered counts, and leaves the cluster the rest.
void Session::settle(Call& call) {
  if (std::exchange(call.settled, true)) return;
  auto& command = std::get<Command>(call.work);
  if (call.scope == InScope::accepted) {
    command = simplest_form(std::get<Batch>(std::move(command)));
  } else if (call.is_unlock()) {
    command = simplest_form(batch_for(std::move(command), call.holder));
  } else if (auto* commit = std::get_if<Commit>(&command)) {
    call.lock_steps = std::exchange(commit->locks, locks_.for_cluster(commit->locks, call.holder));
  }
  if (frees_every_lock(command)) call.frees = locks_.take_spans_to_free();
}

void Session::answer_if_covered(Call& call) {
  const auto* lock = call.command<Lock>();
  const auto* unlock = call.command<Unlock>();
  if (call.settled || (lock == nullptr && unlock == nullptr) || state() != SessionState::live) return;
  if (lock != nullptr) {
    if (!core_.foresees_refusal(std::get<Command>(call.work))) call.result = take_covered(*lock, call.holder);
  } else if (locks_.is_covered(*unlock)) {
    free_counts(*unlock, call.holder);
    call.result.emplace();
  }
}

void Session::on_scoped_call_ended(const Call& call, const Result& result) {
  if (call.scope == InScope::awaited && !result.ok() && result.status != Status::condition_failed) {
    call.awaited_in->on_failed(call.serial, result);
    missed_.on_failed(call.serial, result);
  }
  if (call.scope != InScope::accepted) return;
  LARCH_CHECK(batches_ > 0 && unacknowledged_.bytes >= call.load.bytes);
  unacknowledged_ = unacknowledged_ - call.load;
  --batches_;
  --core_.batches_;
  if (result.ok() || lost_) return;
  lost_ =
      Result::failure(result.status == Status::outcome_unknown ? result.status : Status::expired,
                      "deferred writes were not acknowledged: " + result.value.value_or("the session ended"));
}

void Session::barrier(DeferredScope scope, Callback done) {
  begin_wait();
  barriers_.push_back({planted(Bug::skip_barrier) ? 0 : last_in_scope_, std::move(scope), std::move(done)});
  send_batch_now();
}

DeferredState Session::deferred_state() const {
  if (lost_) return DeferredState::lost;
  return batches_ > 0 ? DeferredState::unfinished : DeferredState::acknowledged;
}

bool Session::answer_barriers() {
  while (!barriers_.empty() && (calls_.empty() || calls_.front().serial > barriers_.front().after)) {
    const Barrier barrier = std::move(barriers_.front());
    barriers_.pop_front();
    const auto missed = (barrier.scope ? *barrier.scope : missed_).report(barrier.after, missed_);
    if (!silent_) barrier.done(lost_.value_or(missed.value_or(Result{})));
    if (core_.turn_is_over()) return true;
  }
  return false;
}

}  // namespace larch::client

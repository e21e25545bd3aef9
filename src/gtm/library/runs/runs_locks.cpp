// The program's lock calls, in a run.
#include <algorithm>
#include <utility>

#include "base/planted.h"
#include "gtm/library/guards/interrupts.h"
#include "gtm/library/locks/lock_commands.h"
#include "gtm/library/runs/runs.h"

namespace larch::gtm {
namespace {

using rewind::Cause;

}  // namespace

void Runs::before_lock() {
  rewind::safe_point();
  let_output_out_before_lock();
  if (!waits_.expects_repeat() && pays() && should_begin()) begin(Mode::trying);
}

void Runs::before_lock_again() {
  const bool has_berth = waits_.take_new_berth();
  if (!std::exchange(owes_lock_a_run_, false) && !has_berth) return;
  if (!should_begin() || process_.interpreter().event() != 0) return;
  has_lock_waited_ = has_berth;
  begin(Mode::trying);
  count_lock_again();
}

void Runs::count_lock_again() {
  count_call();
  if (!has_lock_waited_) restart_lock_timeout();
}

void Runs::on_jump() {
  if (!is_open() && !process_.is_exiting()) waits_.give_back();
}

// An interrupt that is served in the wait would have the names worked out again.
void Runs::before_lock_names() {
  rewind::safe_point();
  let_output_out_before_lock();
  if (is_open() && ++try_.lock_commands == cut_before_names_) rewind::output_barrier("lock");
}

// An interrupt that came in the wait for earlier writes would have the names worked out again. Only once for
// each run, and not for a deadline, which would make a busy batch job do its work twice.
bool Runs::must_end_before_names(Cause cause) const {
  return cause != Cause::deadline && cut_before_names_ == 0 && try_.has_changed && try_.lock_commands > 0 &&
         is_among_lock_names() && !is_in_transaction_() && !drill_.dooms_try();
}

// Else the transaction would be awaited, and hold its other locks for many trips.
Run::Look Runs::look_at(const Lock& lock) {
  std::optional<Command> test = run_.look_at(lock);
  if (!test) return Run::Look::unclear;
  const Instant began = BootClock::now();
  const std::optional<Result> result = [&] {
    const Tally::Wait wait(tally_);
    return process_.exchange({*std::move(test)}, in_outage());
  }();
  try_.transaction_waited += BootClock::now() - began;
  try_.overdue = "lock";  // The next transaction will probably have to be alone too.
  if (!result) fall_back(1, "outage");
  if (!result) return Run::Look::unclear;
  // The next call for that name is to wait for a turn too.
  const bool is_busy = result->status == Status::conflict && result->number == kLockIsTaken && result->flag;
  return is_busy && !is_in_transaction_() ? Run::Look::busy : run_.on_looked(lock, *result);
}

std::optional<Status> Runs::lock(const std::vector<Key>& names, Duration timeout) {
  check_failure();
  if (!planted(Bug::lock_passes_output)) let_output_out();  // Its names may have printed.
  const bool may_queue = timeout > 0s && is_enabled() && !is_in_transaction_();
  if (may_queue && waits_.is_repeat(names)) {
    cut("lock");
    return std::nullopt;
  }
  if (waits_.expects_repeat()) {
    waits_.forget();
    owes_lock_a_run_ = may_queue && !is_open() && make_lock_again();
    if (owes_lock_a_run_) return Status::retry;
  }
  if (!is_open()) return std::nullopt;
  Lock lacking{.names = names, .timeout = timeout > 0s ? Timeout() : Timeout(0ms)};
  std::erase_if(lacking.names, [this](const Key& name) { return advance_.has(name); });
  const auto is_uncuttable = [this] {
    return is_in_transaction_() && owed_ == Owed::nothing && !drill_.dooms_try();
  };
  // Whoever had its other names has probably freed them with the one that it has queued for.
  const bool is_hopeful = timeout > 0s && advance_.has_any();
  Run::Look look =
      lacking.names.empty() || run_.lock(lacking, is_hopeful) ? Run::Look::granted : Run::Look::unclear;
  if (look == Run::Look::unclear && timeout <= 0s && try_.is_alone && is_uncuttable())
    look = look_at(lacking);
  if (look == Run::Look::busy) return Status::lock_timeout;
  if (look == Run::Look::unclear) {
    // A timer that the transaction has set wouldn't ring in a wait ahead of it.
    const bool may_wait_ahead = timeout_time() == try_.timeout_at_transaction;
    if (is_uncuttable()) {
      // With only an inner name, it would be in the way of whoever has the outer one.
      std::vector<Key> wanted = try_.outer;
      wanted.insert(wanted.end(), names.begin(), names.end());
      const Duration shortest = std::min(timeout, try_.shortest_timeout);
      const bool may_run_alone =
          timeout > 0s ? may_wait_ahead && advance_.want(wanted, shortest, try_.only_tried) : !try_.is_alone;
      stop_before_transaction("lock", may_run_alone, names.front());
    }
    cut("lock");
    const Run::Use use = run_.use_of(lacking);
    // One that took the lock itself at each repeat would keep a crowd's queue full.
    if (may_queue && use != Run::Use::brief)
      waits_.expect(names, use == Run::Use::crowded ? LockWaits::For::berth : LockWaits::For::lock);
    if (!may_queue || use != Run::Use::crowded) has_brief_lock_ = true;
    return std::nullopt;
  }
  try_.kept.insert(names.begin(), names.end());
  try_.has_locked = true;
  if (is_in_transaction_() && timeout > 0s) {
    if (try_.outer.empty()) try_.outer = names;
    try_.shortest_timeout = std::min(try_.shortest_timeout, timeout);
  } else if (is_in_transaction_()) {
    try_.only_tried.insert(try_.only_tried.end(), names.begin(), names.end());
  }
  after_spared_wait();
  return Status::ok;
}

bool Runs::unlock(const std::vector<Key>& names) {
  check_failure();
  if (!planted(Bug::lock_passes_output)) let_output_out();
  if (!is_open()) return false;
  Unlock due{names};
  std::erase_if(due.names,
                [this](const Key& name) { return advance_.has(name) && try_.kept.contains(name); });
  if (!due.names.empty() && !run_.unlock(due)) {
    cut("unlock");
    return false;
  }
  // A first call is sure to be made again after a rewind, so it may apply though the wait has been given up.
  for (const Key& name : names) {
    if (try_.kept.erase(name) > 0) continue;
    try_.has_changed |= !is_first_call();
    try_.frees_brief_lock |= has_brief_lock_;
  }
  after_spared_wait();
  return true;
}

void Runs::give_back(const std::vector<Key>& names) try {
  if (!is_open() || !unlock(names)) process_.give_back(names);
} catch (const Leave&) {
  rewind::set_deadline(BootClock::now());
}

}  // namespace larch::gtm

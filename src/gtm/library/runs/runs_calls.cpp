// The program's reads, writes and lock calls, in a run or outside one.
#include <algorithm>
#include <utility>

#include "base/planted.h"
#include "gtm/library/guards/interrupts.h"
#include "gtm/library/runs/runs.h"

namespace larch::gtm {
namespace {

// The servers copy a larger source more quickly by themselves, even if that takes one more trip.
uint32_t most_merged_nodes(Duration trip) {
  return static_cast<uint32_t>(std::clamp<int64_t>(trip / 10us, 256, 1024));
}

}  // namespace

Result Runs::read(const Read& read, bool may_begin) {
  // The rest of a report then needs no check, and can't be refused.
  if (is_open() && may_begin && has_only_read_early() && !is_in_transaction_() && !process_.is_behind())
    cut("news");
  if (is_open()) return read_in_run(read);
  if (std::optional<Result> cached = process_.try_read(read)) return std::move(*cached);
  return read_uncached(read, may_begin);
}

std::optional<client::Memo::Answer> Runs::recall(const Read& read) {
  std::optional<client::Memo::Answer> answer = is_open() ? run_.recall(read) : std::nullopt;
  if (!answer) return answer;
  // It may have had input since it first asked.
  if (process_.is_behind() && !planted(Bug::repeat_ignores_input)) {
    if (when_to_read() != Process::When::early) return std::nullopt;
    on_early_read(read, /*is_from_copy=*/false);
  }
  after_call();
  return answer;
}

Result Runs::read_uncached(const Read& read, bool may_begin) {
  check_failure();
  if (may_begin && !ledger_.awaits_read(rewind::cost_of_checkpoint()) && should_begin()) {
    const bool reads_early = !waits_for_news_ && process_.is_behind();
    if (std::optional<Result> answer = reads_early ? std::nullopt : run_.read_unless_guessed(read))
      return std::move(*answer);
    owed_ = Owed::run;
    throw Leave();
  }
  return source_.read(read);
}

Result Runs::read_in_run(const Read& read) {
  Result result = run_.read(read);
  if (result.ok()) {
    drill_.falsify(read, result);
    after_call();
    return result;
  }
  if (result.status == Status::cancelled && owed_ == Owed::nothing) fall_back(1, "outage");
  cut(result.status == Status::retry ? "lock" : "error");
  return process_.read(read);
}

Result Runs::update(Update update) {
  auto* const sum = std::get_if<Increment>(&update);
  const bool is_scratch = (sum != nullptr || has_output()) && process_.has_own_job(key_of(update).bytes);
  if (sum != nullptr && is_enabled() && !is_in_transaction_()) {
    if (!is_scratch && !planted(Bug::sum_passes_output)) let_output_out();
    if (!counters_.take_if_quiet(
            sum->key, is_scratch || (is_open() && process_.try_read(Get{sum->key}, Process::When::early))))
      return increment(std::move(*sum));
  }
  want(is_scratch);
  if (!is_open()) return process_.execute(std::move(update));
  Result result = run_.write(update);
  if (!result.ok()) {
    cut("error");
    return process_.execute(std::move(update));
  }
  if (sum != nullptr) run_.on_sum(sum->key, result.value.value());
  try_.has_changed = true;
  after_spared_wait();
  return result;
}

// The servers add it, so that those who share a counter needn't take turns.
Result Runs::increment(Increment increment) {
  check_failure();
  const bool ends_run = is_open();
  std::optional<Result> result = ends_run ? end("increment", increment) : process_.execute(Update(increment));
  if (!result) throw Leave();
  if (result->ok()) {
    counters_.on_sum(increment, result->value.value());
    if (!ends_run) run_.on_sum(increment.key, *result->value);
  }
  return std::move(*result);
}

Result Runs::merge(Merge merge) {
  if (is_open()) {
    const Result start = run_.read(Page{.root = merge.source, .limit = most_merged_nodes(ledger_.trip())});
    if (start.ok() && !start.flag && run_.merge(merge).ok()) {
      try_.has_changed = true;
      after_spared_wait();
      return {};
    }
    cut("merge");
  }
  return process_.execute(std::move(merge));
}

Result Runs::apply(Atomic group) {
  if (is_open()) {
    run_.begin_level();
    if (std::ranges::all_of(group.updates, [this](const Update& each) { return run_.write(each).ok(); })) {
      run_.commit_level();
      try_.has_changed = true;
      after_spared_wait();
      return {};
    }
    run_.roll_back(0);
    cut("error");
  }
  return process_.execute(std::move(group));
}

// The next try ends before that command, or before that of the record which it hopes to add. So a run begins
// there, and can wait for its turn while the timeout runs.
void Runs::leave_for_crowd() {
  const size_t command = try_.kept.contains(try_.hoped_for) ? try_.hoped_at : try_.lock_calls;
  if (is_first_call() || command == 0 || command == cut_before_lock_ || owed_ != Owed::nothing) return;
  cut_before_lock_ = command;
  lose(Owed::same_try, Tally::Outcome::uncuttable, "lock");
  throw Leave();
}

std::optional<Status> Runs::lock(const std::vector<Key>& names, Duration timeout) {
  check_failure();
  if (!planted(Bug::lock_passes_output)) let_output_out();  // Its names may have printed.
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
  const bool began_here = is_first_call() || planted(Bug::time_lock_from_checkpoint);
  const Instant ends = began_here && run_.lost_tries() > 0 ? first_timeout_ends_ : kNever;
  // If a crowd asked for the lock as their timeouts ended, one of them would always get it, and not the
  // claims.
  if (look == Run::Look::unclear && timeout > 0s && BootClock::now() >= ends) {
    look = look_at(lacking);
    if (look == Run::Look::busy) {
      cut("lock");
      timeout_ends_ = ends;
      has_timed_out_in_crowd_ = true;
    }
  }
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
    if (timeout > 0s && run_.is_crowded(lacking)) leave_for_crowd();
    cut("lock");
    timeout_ends_ = ends;
    has_brief_lock_ = true;
    return std::nullopt;
  }
  if (timeout > 0s && !is_in_transaction_() && !lacking.names.empty()) {
    run_.on_timeout(lacking, timeout, is_first_call());
    if (began_here && first_timeout_ends_ == kNever && timeout != Duration::max())
      first_timeout_ends_ = BootClock::now() + timeout;
    if (run_.is_new_record(names.front())) {
      try_.hoped_for = names.front();
      try_.hoped_at = try_.lock_calls;
    }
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

#include "gtm/library/transactions/transactions.h"

#include <algorithm>
#include <functional>

#include "gtm/library/engine/errors.h"
#include "gtm/library/globals/regions.h"
#include "gtm/library/guards/views.h"
#include "gtm/library/locks/lock_commands.h"

namespace larch::gtm {
namespace {

// From this try on, the engine shuts every other writer out of its local files, and expects no conflict.
constexpr uint32_t kLastTry = 3;
constexpr int kNoList = -1;            // As TSTART's count of variables.
constexpr Duration kLongWait = 300ms;  // For a lock. It has ended any turn.

int (*next_get)(Value*) = nullptr;
bool needs_value = false;  // The engine raises GVUNDEF if the present get finds none.

int get_needed_value(Value* value) {
  needs_value = true;
  const int found = next_get(value);
  needs_value = false;
  return found;
}

}  // namespace

void Transactions::save() { locks_at_checkpoint_ = locks_; }

void Transactions::restore() {
  levels_.clear();
  locks_ = locks_at_checkpoint_;
}

void Transactions::catch_up() {
  const Interpreter& interpreter = process_.interpreter();
  const size_t level = interpreter.transaction_level();
  const bool was_committing = std::exchange(awaits_local_commit_, false);
  // A transaction that can't be restarted is undone all the same, and then only its tries are counted.
  const bool has_restarted = interpreter.restarts() != restarts_ || interpreter.tries() > tries_;
  restarts_ = interpreter.restarts();
  tries_ = interpreter.tries();
  if (level == 0 && was_committing) return end();
  if (level > 0 && has_restarted) {
    restart();
    if (restarts_ == 0) claim_.reset();  // What follows is an error trap.
  } else if (level < levels_.size()) {
    roll_back(level);
  }
}

void Transactions::restart() {
  undo(0);
  levels_.resize(1);
  if (runs_.is_open()) {
    runs_.run().roll_back(0);
    return runs_.run().begin_level();
  }
  unseen_locks_.end_try();
  reads_ = 0;
  owes_check_ = false;
  claim_ = shared_.restart(BootClock::now() - began_);
  began_ = BootClock::now();
}

void Transactions::on_conflict(const Key& culprit) {
  if (!runs_.is_guarding()) return allow_restart();
  runs_.lose_guarded(culprit);
  restart();
  throw Runs::Leave();
}

void Transactions::begin(uintptr_t depth, bool can_restart) {
  follow_engine();
  if (process_.interpreter().transaction_level() != levels_.size()) return;
  if (!is_open()) runs_.before_transaction(can_restart);
  if (runs_.is_open()) {
    runs_.run().begin_level();
  } else if (is_open()) {
    shared_.begin_level();
  }
  if (!is_open()) {
    restarts_ = tries_ = 0;
    first_depth_ = depth;
    began_ = BootClock::now();
  }
  levels_.push_back(locks_.holds);
}

// Whether M code has been entered anew since the transaction began, by a call-in or a trigger. The engine may
// then refuse to end it, but only after the hook has run. M's own calls leave the C stack alone.
bool Transactions::is_called_in(uintptr_t depth) const {
  constexpr uintptr_t kLeastFrames = 256;
  return depth != 0 && (first_depth_ == 0 || depth + kLeastFrames < first_depth_);
}

bool Transactions::commit(uintptr_t depth) {
  follow_engine();
  if (!is_open()) return true;
  if (runs_.is_open()) {
    levels_.pop_back();
    runs_.run().commit_level();
    if (!is_open()) runs_.after_transaction();
    return true;
  }
  if (levels_.size() > 1) {
    levels_.pop_back();
    shared_.commit_level();
    return true;
  }
  if (is_called_in(depth))
    throw Error(Status::invalid, "a call-in or a trigger can't commit a transaction that began outside it");
  // The engine may yet find a conflict in that file, and restart what Larch has applied.
  const bool has_used_file = process_.interpreter().has_used_file();
  if (has_used_file && shared_.has_writes()) {
    throw Error(Status::invalid, "a transaction that changes Larch's nodes can't use a local file too");
  }
  // A lone read would pass unchecked. But M may rely on it until now, with a lock or a local file.
  if (reads_ == 1 && !shared_.has_writes()) read(first_read_);
  if (shared_.has_writes() && !unseen_locks_.retake_for_commit()) {
    on_conflict({});
    return false;
  }
  if (!succeeds(shared_.commit_requests(process_.restamp()))) return false;
  awaits_local_commit_ = has_used_file;
  if (!has_used_file) end();
  return true;
}

// Not at the restart itself, which may be in the engine's error handler.
void Transactions::take_turn() {
  std::optional<Claim> claim = std::exchange(claim_, std::nullopt);
  if (!claim || (claim->reads.empty() && claim->writes.empty())) return;
  has_turn_ = true;
  shared_.on_claimed(or_throw(process_.read(*claim)));
  began_ = BootClock::now();
}

// The lock's last holder has probably changed what this try read. To go on would only hold up the others.
void Transactions::end_try_if_lost() {
  if (!runs_.is_guarding()) return;
  std::vector<Command> check = shared_.check_requests(process_.restamp());
  if (check.empty()) return;
  const Result verdict = process_.execute_all(std::move(check));
  if (verdict.status == Status::conflict && runs_.is_guarding()) on_conflict(verdict.key);
}

bool Transactions::reads_hold() { return succeeds(shared_.check_requests(process_.restamp())); }

bool Transactions::succeeds(std::vector<Command> requests) {
  if (requests.empty()) return true;
  has_turn_ = false;
  Result verdict = process_.execute_all(std::move(requests));
  if (verdict.status != Status::conflict) return checked(std::move(verdict)).ok();
  on_conflict(verdict.key);
  return false;
}

// A turn may bring a value whose write can yet be lost. The program must not give up for such a reason.
bool Transactions::roll_back_by_command(long level, uintptr_t depth) {
  follow_engine();
  if (level < 0) level += std::ssize(levels_);
  if (level < 0 || level >= std::ssize(levels_)) return true;  // The engine raises an error.
  if (level == 0 && is_called_in(depth)) return true;          // If it agrees, catch_up() will see that.
  try {
    if (level == 0 && shared_.saw_uncommitted() && !reads_hold()) return false;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    // A rollback must never fail. The next reference will.
  }
  roll_back(level);
  return true;
}

void Transactions::roll_back(size_t level) {
  undo(level);
  levels_.resize(level);
  if (runs_.is_open()) return runs_.run().roll_back(level);
  if (level == 0) return end();
  shared_.roll_back(level - 1);
}

// Back to the TSTART that left that level.
void Transactions::undo(size_t level) {
  locks_.grants.clear();
  const std::vector<Key> dropped = locks_.holds.restore(levels_[level]);
  if (!process_.is_exiting()) runs_.give_back(dropped);
}

void Transactions::end() {
  levels_.clear();
  shared_ = {};
  reads_ = 0;
  owes_check_ = false;
  claim_.reset();
  unseen_locks_.end_try();
  if (std::exchange(has_turn_, false) && !process_.is_exiting()) process_.send(Read(Claim{}));
  runs_.end_guard();
}

void Transactions::before_exit() {
  follow_engine();
  if (is_open()) roll_back(0);
}

// The engine would count a restart from its last try as the program's fault, or as its own.
void Transactions::allow_restart() {
  uint32_t& tries = process_.interpreter().tries();
  tries_ = tries = std::min(tries, kLastTry - 1);
}

Result Transactions::checked(Result result) const {
  if (result.status == Status::limit && result.flag)
    throw EngineError::too_large(process_.engine(), result.value.value_or(""));
  return or_throw(std::move(result));
}

Result Transactions::ask(const Read& read) {
  if (reads_++ == 0) first_read_ = read;
  return process_.read(read);
}

Result Transactions::read(const Read& read, bool may_begin_run) {
  if (claim_) take_turn();
  if (std::exchange(owes_check_, false)) end_try_if_lost();
  Result result = is_awaited() ? shared_.read(read, std::bind_front(&Transactions::ask, this))
                               : runs_.read(read, may_begin_run);
  if (!result.ok()) or_throw(Result(result));
  return result;
}

// A run or a transaction would hear of a refusal only at its commit. So the servers are asked at once, with a
// write that can never apply.
void Transactions::check_right_to_write(const Key& key) {
  if (!process_.is_limited()) return;
  Atomic test{{{key, Test::has_value}, {key, Test::no_value}}, {Zkill{key}}};
  if (!process_.foresees_refusal(test)) return;
  if (Result result = process_.execute(std::move(test)); result.status != Status::condition_failed)
    or_throw(std::move(result));
}

Result Transactions::update(Update update) {
  check_right_to_write(key_of(update));
  if (!is_awaited()) return or_throw(runs_.update(std::move(update)));
  take_turn();
  return checked(shared_.write(std::move(update), std::bind_front(&Transactions::ask, this)));
}

Result Transactions::lock(const std::vector<Key>& names, const LockWait& wait) {
  const Duration timeout = lock_time_left();
  if (!process_.foresees_refusal(Lock{names}) && runs_.lock(names, timeout)) return {};
  if (!is_open()) return process_.lock(names, LockMode::exclusive, wait);
  const Instant asked = BootClock::now();
  Result result = unseen_locks_.lock(names, wait);
  if (reads_ > 0 && BootClock::now() - asked >= kLongWait) owes_check_ = true;
  if (result.ok()) shared_.on_lock({.names = names, .timeout = timeout > 0s ? Timeout() : Timeout(0ms)});
  return result;
}

// The node may have gone since this try found it, and then the error would be no fault of the program's.
void Transactions::on_missing_value(bool was_just_there) {
  if (is_awaited() && (needs_value || was_just_there) && !reads_hold()) throw EngineError::restart();
}

void Transactions::check_may_update() const {
  if (process_.interpreter().transaction_level() != levels_.size())
    throw Error(Status::invalid,
                "outside TSTART, a trigger on a local file can't change or lock Larch's nodes");
}

void Transactions::intercept_commands() {
  const Interpreter& interpreter = process_.interpreter();
  const Layout& layout = interpreter.layout();
  rewind::keep(*this);
  rewind::keep_values(needs_value);
  // M code and YottaDB's C API reach each command by their own calls. If `step` fails, the engine restarts.
  const auto intercept = [&](Operation operation, const std::vector<size_t>& api_calls, const auto& step) {
    interpreter.before(operation, [&interpreter, step](Call& call) {
      bool goes_on = true;
      or_raise([&] { goes_on = step(call, reinterpret_cast<uintptr_t>(&call.return_address)); });
      if (goes_on) return;
      // These entries take M's place from their return address, so one can't call another.
      call.target = interpreter.original<void>(Operation::restart);
      call.argument<int>(0) = 1;
    });
    process_.engine().before_calls(api_calls, [step](Call& call) {
      or_raise([&] {
        if (!step(call, 0)) throw EngineError::restart();
      });
    });
  };
  intercept(Operation::begin_transaction, layout.api_begin_calls, [this](Call& call, uintptr_t depth) {
    begin(depth, call.argument<int>(2) != kNoList);
    return true;
  });
  // That would be a barrier inside the transaction, after which a conflict can't be hidden.
  interpreter.before(Operation::begin_transaction, [&interpreter](Call&) {
    if (rewind::is_prepared() && !has_opened_region()) open_only_region(interpreter);
  });
  intercept(Operation::commit, layout.api_commit_calls,
            [this](Call&, uintptr_t depth) { return commit(depth); });
  intercept(Operation::roll_back, layout.api_roll_back_calls, [this](Call& call, uintptr_t depth) {
    return roll_back_by_command(call.argument<int>(0), depth);
  });
  if (process_.settings().restart_all) {
    interpreter.before(Operation::begin_transaction, [](Call& call) {
      constexpr int kAllVariables = -2;
      if (int& count = call.argument<int>(2); count == kNoList) count = kAllVariables;
    });
  }
  interpreter.before(Operation::restart, [this](Call&) {
    const SignalsPostponed postponed;
    follow_engine();
    // If it can't be restarted, neither counter would move in the last try.
    if (is_open() && restarts_ == 0) allow_restart();
  });
  next_get = interpreter.replace(Operation::get, get_needed_value);
  // A restart ends with a jump, but ZGOTO rolls back unseen. The locks must go before the program waits.
  const Hook follow = [this](Call&) {
    needs_value = false;
    if (!is_open() || process_.is_forked()) return;
    const SignalsPostponed postponed;
    catch_up();
  };
  process_.engine().before(process_.engine().long_jump(), follow);
  // The program may be waiting for somebody who needs a name that it has not asked for.
  const Hook before_wait = [this, follow](Call& call) {
    follow(call);
    if (!is_open() || process_.is_forked()) return;
    const SignalsPostponed postponed;
    unseen_locks_.give_back();
  };
  process_.engine().before("fork", before_wait);
  interpreter.before(Operation::call_out, before_wait);
  for (const Operation operation : kWaits) interpreter.before(operation, before_wait);
}

}  // namespace larch::gtm

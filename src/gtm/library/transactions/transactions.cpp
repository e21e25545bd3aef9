#include "gtm/library/transactions/transactions.h"

#include <algorithm>

#include "gtm/library/engine/errors.h"
#include "gtm/library/globals/regions.h"

namespace larch::gtm {
namespace {

// From this try on, the engine shuts every other writer out of its local files, and expects no conflict.
constexpr uint32_t kLastTry = 3;

int (*next_get)(Value*) = nullptr;
bool needs_value = false;  // The engine raises GVUNDEF if the present get finds none.

int get_needed_value(Value* value) {
  needs_value = true;
  const int found = next_get(value);
  needs_value = false;
  return found;
}

auto restamp_by(Process& process) {
  return [&process](const Provenance& provenance) { return process.session().restamp(provenance); };
}

}  // namespace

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
    undo(0);
    levels_.resize(1);
    shared_.restart({});
  } else if (level < levels_.size()) {
    roll_back(level);
  }
}

void Transactions::begin() {
  follow_engine();
  if (process_.interpreter().transaction_level() != levels_.size()) return;
  if (is_open()) {
    shared_.begin_level();
  } else {
    restarts_ = tries_ = 0;
  }
  levels_.push_back({scratch_.nodes().mark(), locks_.holds});
}

bool Transactions::commit() {
  follow_engine();
  if (!is_open()) return true;
  if (levels_.size() > 1) {
    levels_.pop_back();
    shared_.commit_level();
    return true;
  }
  // The engine may yet find a conflict in that file, and restart what Larch has applied.
  const bool has_used_file = process_.interpreter().has_used_file();
  if (has_used_file && shared_.has_writes())
    throw Error(Status::invalid, "a transaction that changes Larch's nodes can't use a local file too");
  if (!succeeds(shared_.commit_requests(restamp_by(process_)))) return false;
  awaits_local_commit_ = has_used_file;
  if (!has_used_file) end();
  return true;
}

bool Transactions::succeeds(std::vector<Command> requests) {
  if (requests.empty()) return true;
  Result verdict = process_.execute_all(std::move(requests));
  if (verdict.status != Status::conflict) return checked(std::move(verdict)).ok();
  allow_restart();
  return false;
}

void Transactions::roll_back(size_t level) {
  undo(level);
  levels_.resize(level);
  if (level == 0) return end();
  shared_.roll_back(level - 1);
}

// Back to the TSTART that left that level.
void Transactions::undo(size_t level) {
  scratch_.nodes().undo_to(levels_[level].scratch);
  locks_.grants.clear();
  const std::vector<Key> dropped = locks_.holds.restore(levels_[level].holds);
  if (!process_.is_exiting()) process_.give_back(dropped);
}

void Transactions::end() {
  levels_.clear();
  shared_ = {};
  scratch_.nodes().keep();
  if (!std::exchange(has_started_job_, false) || process_.is_exiting()) return;
  try {
    scratch_.share();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    // An error would deny that the transaction has ended. The job gets one if it looks for those nodes.
  }
}

// The new process may be told this one's $JOB, so as to use its scratch nodes.
void Transactions::before_job() {
  follow_engine();
  if (is_open()) {
    has_started_job_ = true;
  } else {
    scratch_.share();
  }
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

Result Transactions::read(const Read& read) {
  const auto database = [this](const Read& asked) { return process_.read(asked); };
  Result result = is_open() ? shared_.read(read, database) : database(read);
  if (!result.ok()) or_throw(Result(result));
  return result;
}

Result Transactions::update(Update update) {
  if (!is_open()) return or_throw(process_.execute(std::move(update)));
  return checked(
      shared_.write(std::move(update), [this](const Read& asked) { return process_.read(asked); }));
}

// The node may have gone since this try found it, and then the error would be no fault of the program's.
void Transactions::on_missing_value() {
  if (is_open() && needs_value && !succeeds(shared_.check_requests(restamp_by(process_))))
    throw EngineError::restart();
}

void Transactions::check_may_update() const {
  if (process_.interpreter().transaction_level() != levels_.size())
    throw Error(Status::invalid,
                "outside TSTART, a trigger on a local file can't change or lock Larch's nodes");
}

void Transactions::intercept_commands() {
  const Interpreter& interpreter = process_.interpreter();
  const Layout& layout = interpreter.layout();
  const Hook on_begin = [this](Call&) { or_raise([this] { begin(); }); };
  interpreter.before(Operation::begin_transaction, on_begin);
  process_.engine().before_calls(layout.api_begin_calls, on_begin);
  process_.engine().before_calls(layout.api_commit_calls, [this](Call&) {
    or_raise([this] {
      if (!commit()) throw EngineError::restart();
    });
  });
  interpreter.before(Operation::commit, [this, &interpreter](Call& call) {
    bool has_committed = false;
    or_raise([&] { has_committed = commit(); });
    if (has_committed) return;
    // These entries take M's place from their return address, so one can't call another.
    call.target = interpreter.original<void>(Operation::restart);
    call.argument<int>(0) = 1;
  });
  const Hook on_roll_back = [this](Call& call) {
    const SignalsPostponed postponed;
    follow_engine();
    const long given = call.argument<int>(0);
    const long level = given < 0 ? std::ssize(levels_) + given : given;
    if (level >= 0 && level < std::ssize(levels_)) roll_back(level);
  };
  interpreter.before(Operation::roll_back, on_roll_back);
  process_.engine().before_calls(layout.api_roll_back_calls, on_roll_back);
  interpreter.before(Operation::restart, [this](Call&) {
    const SignalsPostponed postponed;
    follow_engine();
    // If it can't be restarted, neither counter would move in the last try.
    if (is_open() && restarts_ == 0) allow_restart();
  });
  next_get = interpreter.replace(Operation::get, get_needed_value);
  interpreter.before(Operation::job, [this](Call&) { or_raise([this] { before_job(); }); });
  // A restart ends with a jump, but ZGOTO rolls back unseen. The locks must go before the program waits.
  const Hook follow = [this](Call&) {
    needs_value = false;
    if (!is_open() || process_.is_forked()) return;
    const SignalsPostponed postponed;
    catch_up();
  };
  process_.engine().before(process_.engine().long_jump(), follow);
  process_.engine().before("fork", follow);
  interpreter.before(Operation::call_out, follow);
  for (const Operation operation : kWaits) interpreter.before(operation, follow);
}

}  // namespace larch::gtm

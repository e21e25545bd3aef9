// Where the engine calls on Transactions.
#include <poll.h>
#include <unistd.h>

#include "gtm/library/engine/errors.h"
#include "gtm/library/globals/regions.h"
#include "gtm/library/guards/views.h"
#include "gtm/library/transactions/long_turn.h"
#include "gtm/library/transactions/time_limit.h"

namespace larch::gtm {
namespace {

constexpr int kNoList = -1;  // As TSTART's count of variables.

using Ending = int(int level);  // A commit takes no level, and a rollback gives no status.
Ending* next_commit = nullptr;
Ending* next_roll_back = nullptr;
std::function<void()>* after_ending = nullptr;

template <Ending*& Next>
int end_and_follow(int level) {
  const int status = Next(level);
  (*after_ending)();
  return status;
}

// And not for the principal device.
bool is_wait_for_program(std::string_view import, Call& call) {
  if (import == "poll") return call.argument<nfds_t>(1) > 0 && call.argument<pollfd*>(0)->fd > STDERR_FILENO;
  return call.argument<int>(0) > STDERR_FILENO + (import == "select" ? 1 : 0);
}

}  // namespace

void Transactions::intercept_commands() {
  const Interpreter& interpreter = process_.interpreter();
  const Layout& layout = interpreter.layout();
  guard_time_limit(interpreter);
  // Its locks must go as soon as the engine has ended a try, whatever the program does next.
  after_ending = new std::function<void()>([this] {
    if (!is_open() || process_.is_forked()) return;
    const SignalsPostponed postponed;
    catch_up();
  });
  const Engine& engine = process_.engine();
  next_commit = engine.redirect_calls(layout.commit_calls, end_and_follow<next_commit>);
  next_roll_back = engine.redirect_calls(layout.roll_back_calls, end_and_follow<next_roll_back>);
  engine.before(engine.long_jump(), [](Call&) { (*after_ending)(); });  // That is how a restart ends.
  handlers_.intercept();
  guard_long_turn(process_);
  const Hook on_wait = [this](Call&) {
    if (!is_open() || process_.is_forked()) return;
    const SignalsPostponed postponed;
    before_wait();
  };
  engine.before("fork", [this](Call&) {
    if (std::exchange(is_starting_job_, false) || !is_open() || process_.is_forked()) return;
    const SignalsPostponed postponed;
    unseen_locks_.give_back();
  });
  interpreter.before(Operation::job, [this](Call&) { is_starting_job_ = true; });
  interpreter.before(Operation::call_out, on_wait);
  for (const Operation operation : kWaits) interpreter.before(operation, on_wait);
  for (const char* import : {"read", "poll", "select"}) {
    if (!engine.has_import(import)) continue;
    engine.before(import, [this, name = std::string_view(import)](Call& call) {
      if (!is_open() || process_.is_forked() || !is_wait_for_program(name, call)) return;
      const SignalsPostponed postponed;
      before_waiting_again();
    });
  }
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
    engine.before_calls(api_calls, [step](Call& call) {
      or_raise([&] {
        if (!step(call, 0)) throw EngineError::restart();
      });
    });
  };
  intercept(Operation::begin_transaction, layout.api_begin_calls, [this](Call& call, uintptr_t depth) {
    begin(depth, call.return_address, call.argument<int>(2) != kNoList);
    return true;
  });
  // That would be a barrier inside the transaction, after which a conflict can't be hidden.
  interpreter.before(Operation::begin_transaction, [&interpreter](Call&) {
    if (rewind::is_prepared() && !has_opened_region()) open_only_region(interpreter);
  });
  intercept(Operation::commit, layout.api_commit_calls,
            [this](Call&, uintptr_t depth) { return commit(depth); });
  intercept(Operation::roll_back, layout.api_roll_back_calls, [this](Call& call, uintptr_t depth) {
    roll_back_by_command(call.argument<int>(0), depth);
    return true;
  });
  if (process_.settings().restart_all) {
    interpreter.before(Operation::begin_transaction, [](Call& call) {
      constexpr int kAllVariables = -2;
      if (int& count = call.argument<int>(2); count == kNoList) count = kAllVariables;
    });
  }
  interpreter.before(Operation::restart, [this](Call&) {
    const SignalsPostponed postponed;
    before_restart();
  });
}

}  // namespace larch::gtm

// What a run or a guard does with the program's output.
#include "base/planted.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/runs/runs.h"
#include "gtm/library/transactions/long_turn.h"

namespace larch::gtm {
namespace {

constexpr Duration kNextLookAtScreen = 50ms;

}  // namespace

bool Runs::join_run(int descriptor, std::string_view bytes) {
  if (!output_.join_run(descriptor, bytes)) return false;
  if (try_.has_locked || run_.lost_tries() > 0) lulls_.on_output();  // Else it holds nobody up.
  set_deadline();
  return true;
}

void Runs::let_output_out_before_lock() {
  if (has_output() && !planted(Bug::lock_passes_output)) rewind::output_barrier("write");
}

void Runs::let_output_out() {
  if (has_output()) cut("write");
}

// Before a write that is no scratch. If true, that must be awaited, so that the engine can flush meanwhile.
bool Runs::makes_way_for_output() {
  let_output_out();
  if (!output_.may_be_in_engine()) return false;
  cut("write");
  return true;
}

std::optional<Result> Runs::refusal_of_write() {
  if (!output_.has_unheard_loss()) return std::nullopt;
  output_.on_heard();
  return Result::failure(Status::invalid, "the output that came before this could not be written");
}

bool Runs::holds(int descriptor, std::string_view bytes) {
  const SignalsPostponed postponed;
  if (mode_ == Mode::idle) return output_.take_late(descriptor, bytes);
  if (is_open()) return !is_in_transaction_() && join_run(descriptor, bytes);
  if (!holds_output_ || !is_in_transaction_()) return false;
  await_screen([&] { return output_.lacks_room(descriptor); });
  if (!is_guarding() || !output_.take(descriptor, bytes)) return false;
  rewind::set_deadline(output_.due());
  return true;
}

// Where a write would block, this waits instead, and so keeps the checkpoint.
void Runs::await_screen(const Process::Condition& is_paused) {
  if (!is_paused()) return;
  const OutputMayBlock blocked;
  on_input();  // As at any write that blocks.
  for (keep_guard_if_able(); is_guarding() && is_paused(); keep_guard_if_able()) doze(kNextLookAtScreen);
}

}  // namespace larch::gtm

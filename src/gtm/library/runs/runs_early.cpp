// After an input a run reads *early*, from copies that may be below the process's floor. Those reads stand if
// its commit is accepted, or if the news up to the floor misses them.
#include "base/check.h"
#include "base/planted.h"
#include "gtm/library/runs/runs.h"
#include "tree/transaction/guesses.h"

namespace larch::gtm {

using When = Process::When;

constexpr bool kFollows = false;  // Until agents and servers keep such copies.

// Without a run, each input would cost a trip.
bool Runs::can_follow() {
  return kFollows && rewind::sees_all_inputs() && !ledger_.awaits_read(rewind::cost_of_checkpoint());
}

void Runs::after_clock(int64_t second) {
  clock_resolution() == 1s ? process_.floor().on_second(second) : on_input();
}

When Runs::when_to_read() {
  return is_open() && !waits_for_news_ && process_.is_behind() ? When::early : When::at_floor;
}

std::optional<Result> Runs::Source::try_read(const Read& read) {
  const When when = runs.when_to_read();
  std::optional<Result> answer = process.try_read(read, when);
  if (answer && when == When::early) runs.on_early_read(read, !!answer->provenance.copy);
  return answer;
}

void Runs::on_early_read(const Read& read, bool is_from_copy) {
  LARCH_CHECK(is_open() && rewind::has_checkpoint());
  if (try_.has_early_copy || (try_.early_read && !is_from_copy)) return;
  if (!try_.early_read) ledger_.on_guess();
  const auto* guess = std::get_if<Guess>(&read);
  try_.early_read = guess != nullptr ? question_of(*guess) : read;
  try_.has_early_copy = is_from_copy;
  process_.ask_early();
}

// For a try that sends no commit. If they don't, a rewind is owed.
bool Runs::early_reads_stand(std::string_view cause) {
  LARCH_CHECK(try_.early_read && owed_ == Owed::nothing && try_.kept.empty());
  if (planted(Bug::early_reads_need_no_news)) return true;
  // The agent answers that read once its copy has reached the floor.
  if (process_.is_behind()) {
    const Tally::Wait wait(tally_);
    if (process_.read(*try_.early_read, in_outage()).status == Status::cancelled) {
      fall_back(1, "outage");
      return false;
    }
  }
  if (!process_.is_behind() && (run_.are_copies_in_force() || planted(Bug::early_reads_outlast_copies)))
    return true;
  waits_for_news_ = true;
  lose(Owed::awaiting, Tally::Outcome::stale, cause);
  return false;
}

}  // namespace larch::gtm

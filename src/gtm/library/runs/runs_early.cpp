// After an input a run reads *early*, from copies that may be below the process's floor. Those reads stand if
// its commit is accepted, or if the news up to the floor misses them.
#include "base/check.h"
#include "base/planted.h"
#include "gtm/library/runs/runs.h"
#include "tree/transaction/guesses.h"

namespace larch::gtm {

using When = Process::When;

Floor::Follow Runs::should_follow() {
  using enum Floor::Follow;
  if (!rewind::sees_all_inputs()) return no;
  // After a change, a transaction would have to check each of its reads.
  if (is_in_transaction_()) return process_.floor().follows() ? yes : no;
  // Without a run, each input would cost a trip.
  return ledger_.awaits_read(rewind::cost_of_checkpoint()) ? no : unless_polling;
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

bool Runs::Source::lacks_last_run(const Read& read) {
  return runs.follows_run_ && runs.when_to_read() == When::early && process.floor().lacks_own_write(read);
}

Result Runs::Source::read_before_last_run(const Read& read) {
  LARCH_CHECK(runs.is_open());
  std::optional<Result> cached = process.try_read(read, When::before_own_writes);
  return cached ? *std::move(cached) : read_at(read, When::before_own_writes);
}

void Runs::on_early_read(const Read& read, bool is_from_copy) {
  LARCH_CHECK(is_open() && rewind::has_checkpoint());
  run_.on_early_read();
  if (try_.has_early_copy || (try_.early_read && !is_from_copy)) return;
  if (!try_.early_read) ledger_.on_guess();
  const auto* guess = std::get_if<Guess>(&read);
  try_.early_read = guess != nullptr ? question_of(*guess) : read;
  try_.has_early_copy = is_from_copy;
  process_.ask_early();
}

// For a try that sends no commit. If they don't, a rewind is owed.
bool Runs::early_reads_stand(std::string_view cause) {
  LARCH_CHECK(try_.early_read && owed_ == Owed::nothing);
  if (planted(Bug::early_reads_need_no_news) && run_.early_reads_stand()) return true;
  // The agent answers that read once its copy has reached the floor.
  if (process_.is_behind()) {
    const Tally::Wait wait(tally_);
    if (process_.read(*try_.early_read, in_outage()).status == Status::cancelled) {
      fall_back(1, "outage");
      return false;
    }
  }
  if (!process_.is_behind() && run_.early_reads_stand()) return true;
  waits_for_news_ = true;
  lose(Owed::awaiting, Tally::Outcome::stale, cause);
  return false;
}

}  // namespace larch::gtm

#include "gtm/library/runs/early_reads.h"

#include "base/check.h"
#include "gtm/library/rewind/rewind.h"
#include "tree/transaction/guesses.h"

namespace larch::gtm {

Process::When EarlyReads::when() {
  return !have_failed_ && process_.would_read_early() ? Process::When::early : Process::When::at_floor;
}

void EarlyReads::add(const Read& read, bool is_from_copy) {
  LARCH_CHECK(run_.is_open() && rewind::has_checkpoint());
  run_.on_early_read();
  if (first_ && (is_first_from_copy_ || !is_from_copy)) return;
  if (!first_) ledger_.on_guess();
  const auto* guess = std::get_if<Guess>(&read);
  first_ = guess != nullptr ? question_of(*guess) : read;
  is_first_from_copy_ = is_from_copy;
  process_.ask_early();
}

EarlyReads::Verdict EarlyReads::judge(const Process::Condition& gives_up) {
  LARCH_CHECK(are_all_of_try());
  // The agent answers that read once its copy has reached the floor.
  if (!process_.has_reached_floor()) {
    const Tally::Wait wait(tally_);
    if (process_.read(first_.value(), gives_up).status == Status::cancelled) return Verdict::given_up;
  }
  if (run_.stands_here()) return Verdict::stand;
  have_failed_ = true;
  return Verdict::stale;
}

}  // namespace larch::gtm

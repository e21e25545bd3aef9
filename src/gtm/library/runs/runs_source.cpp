// Where a run's answers come from, and how old they may be.
#include "base/check.h"
#include "gtm/library/runs/runs.h"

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

std::optional<Result> Runs::Source::try_read(const Read& read) {
  const When when = runs.when_to_read();
  std::optional<Result> answer = process.try_read(read, when);
  if (answer && when == When::early) runs.early_.add(read, !!answer->provenance.copy);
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

// For a try that has only read. If they don't, a rewind is owed.
bool Runs::early_reads_stand(std::string_view cause) {
  LARCH_CHECK(owed_ == Owed::nothing);
  using enum EarlyReads::Verdict;
  const EarlyReads::Verdict verdict = early_.judge(in_outage());
  if (verdict == given_up) fall_back(1, "outage");
  if (verdict == stale) lose(Owed::awaiting, Tally::Outcome::stale, cause);
  return verdict == stand;
}

}  // namespace larch::gtm

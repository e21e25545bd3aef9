#pragma once

#include <optional>

#include "client/runs/run.h"
#include "gtm/library/process.h"
#include "gtm/library/runs/ledger.h"
#include "gtm/library/runs/tally.h"

namespace larch::gtm {

// After an input a run reads *early*, from copies that may be below the process's floor. Invariant: a try
// ends without a commit only if it wrote nothing, and its copies hold once the agent has reached the whole
// floor. Run::end() sees to that, wherever an answer came from. This only makes that exit likely, by waiting
// for news, which is cheaper than a commit.
class EarlyReads {
 public:
  EarlyReads(Process& process, Run& run, Ledger& ledger, Tally& tally)
      : process_(process), run_(run), ledger_(ledger), tally_(tally) {}

  void begin_try() { first_.reset(); }
  Process::When when();  // For a run's next read.
  void add(const Read& read, bool is_from_copy);
  // For every answer in a run. One from its memory is early too, if there has been input since.
  void on_answer(const Read& read) {
    if (!first_ && when() == Process::When::early) add(read, /*is_from_copy=*/false);
  }
  bool are_any() const { return first_.has_value(); }
  bool are_all_of_try() const { return first_ && run_.has_only_read(); }

  // For such a try. Waits for the news up to the floor.
  enum class Verdict : uint8_t { stand, stale, given_up };
  Verdict judge(const Process::Condition& gives_up);
  void on_progress() { have_failed_ = false; }

 private:
  Process& process_;
  Run& run_;
  Ledger& ledger_;
  Tally& tally_;
  std::optional<Read> first_;  // That a copy answered, or else the first of all.
  bool is_first_from_copy_ = false;
  bool have_failed_ = false;  // And the program has got no further since. So it reads at its floor.
};

}  // namespace larch::gtm

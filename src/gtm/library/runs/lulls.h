#pragma once

#include <algorithm>

#include "base/time.h"

namespace larch::gtm {

// Whatever a contended run computes is done twice, and once while others wait for their turn. So soon after a
// refusal, a run ends at a *lull*: a round trip's time of computing, with no write or lock call. Output
// begins a short one, since a save is over by then.
class Lulls {
 public:
  // `answers`: how many the try had had if it ended at a lull, or else 0.
  void on_refused(size_t answers) {
    wary_runs_ = kWaryRuns;
    known_after_ = answers;
  }
  void on_applied() { wary_runs_ = std::max(wary_runs_ - 1, 0); }
  void begin_run() { known_after_ = 0; }

  void on_call() {
    if (wary_runs_ > 0 && !follows_output_) since_ = BootClock::now();
  }
  void begin_try() {
    follows_output_ = false;
    on_call();
  }
  void on_output() {
    on_call();
    follows_output_ = true;
  }
  void on_wait(Duration took) { since_ += took; }
  // A retry needn't sit through the same lull again.
  Instant due(Duration trip, size_t answers) const {
    if (wary_runs_ == 0) return kNever;
    if (answers > 0 && answers == known_after_) return since_;
    return since_ + (follows_output_ ? kAfterOutput : std::max(trip, kShortest));
  }

 private:
  static constexpr int kWaryRuns = 8;
  static constexpr Duration kShortest = 2ms;
  static constexpr Duration kAfterOutput = 500us;

  int wary_runs_ = 0;
  Instant since_;
  bool follows_output_ = false;
  size_t known_after_ = 0;
};

}  // namespace larch::gtm

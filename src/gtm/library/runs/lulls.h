#pragma once

#include <algorithm>

#include "base/time.h"

namespace larch::gtm {

// Whatever a contended run computes is done twice, and once while others wait for their turn. So soon after a
// refusal, a run ends at a *lull*: a round trip's time of computing, with no write or lock call.
class Lulls {
 public:
  void on_trip(Duration took) { trip_ = std::min(trip_, took); }
  void on_refused() { wary_runs_ = kWaryRuns; }
  void on_applied() { wary_runs_ = std::max(wary_runs_ - 1, 0); }

  void on_call() {
    if (wary_runs_ > 0) since_ = BootClock::now();
  }
  void on_wait(Duration took) { since_ += took; }
  Instant due() const { return wary_runs_ > 0 ? since_ + std::max(trip_, kShortest) : kNever; }

 private:
  static constexpr int kWaryRuns = 8;
  static constexpr Duration kShortest = 2ms;

  Duration trip_ = 1s;  // The quickest.
  int wary_runs_ = 0;
  Instant since_;
};

}  // namespace larch::gtm

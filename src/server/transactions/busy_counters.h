#pragma once

#include <array>
#include <vector>

#include "base/time.h"
#include "rights/rights.h"
#include "wire/busy_counters.h"

namespace larch::server {

// Finds the counters that are nearly always claimed. A first try that advances one is sure to be refused
// while it is, so replies name them, and runs claim without that try's commit. It needs no rates or times: a
// new claim is a fair sample of what a commit would have met.
class BusyCounters {
 public:
  void on_claimed(Instant now, std::string_view counter, bool has_rivals);
  wire::BusyCounters list(Instant now, const RightsPtr& rights);
  // A run that has lost at a counter tries again without a claim, unless that reply names it. So this adds it
  // to the list, if others have claimed it of late, or have just been refused too.
  void on_refused(Instant now, const Key& culprit, wire::BusyCounters& busy);

 private:
  struct Counter {
    Key key;
    uint32_t hash = 0;
    int score = 0;
    Instant until;
  };

  Instant& wanted_until(uint32_t hash) { return wanted_until_.at(hash / 2 % wanted_until_.size()); }

  std::vector<Counter> counters_;
  std::array<Instant, 256> wanted_until_{};
};

}  // namespace larch::server

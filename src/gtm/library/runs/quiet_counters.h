#pragma once

#include <map>
#include <string>

#include "tree/operations.h"

namespace larch::gtm {

// Learns which nodes only this process increments. Such an $INCREMENT can be a read and a set inside a run.
// Any other ends the run, since runs that all read one counter must take turns.
class QuietCounters {
 public:
  void on_sum(const Increment& increment, const std::string& sum);  // That the servers worked out.

  void begin_try() { ++try_; }
  // One that is cached, or below its own $JOB, seems quiet until it costs a try.
  bool take_if_quiet(const Key& counter, bool seems_quiet);
  void on_lost(const Key& culprit);  // Empty if it isn't known.

 private:
  struct Counter {
    std::string last_sum;
    size_t streak = 0;  // Of sums that nobody else's came before.
    size_t needed = 2;
    uint64_t last_try = 0;
  };

  Counter& about(const Key& counter);

  std::map<Key, Counter> counters_;
  uint64_t try_ = 0;
};

}  // namespace larch::gtm

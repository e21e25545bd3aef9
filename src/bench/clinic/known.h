#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

namespace larch::bench {

// For each of some counters that only rise, the highest value that any session of this process has been
// given. A request that starts later and is given less has had a stale answer.
class KnownValues {
 public:
  explicit KnownValues(int64_t last_counter) : values_(last_counter + 1) {}

  int64_t at(int64_t counter) const { return values_[counter].load(std::memory_order_acquire); }
  void learn(int64_t counter, int64_t value) {
    for (int64_t known = at(counter); known < value;) {
      if (values_[counter].compare_exchange_weak(known, value)) return;
    }
  }

 private:
  std::vector<std::atomic<int64_t>> values_;
};

}  // namespace larch::bench

#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "tree/key.h"
#include "wire/busy_counters.h"

namespace larch::client {

// What the leader last said of busy counters. Any thread may ask, and may see a part of each of two lists.
class BusyList {
 public:
  void replace(const wire::BusyCounters& told) {
    if (told.empty() && hashes_.front().load(std::memory_order_relaxed) == 0) return;
    for (size_t place = 0; place < hashes_.size(); ++place)
      hashes_.at(place).store(place < told.size() ? told[place] : 0, std::memory_order_relaxed);
  }
  bool has(const Key& counter) const {
    const uint32_t hash = wire::hash_of_counter(counter.bytes);
    return std::ranges::any_of(
        hashes_, [&](const auto& each) { return each.load(std::memory_order_relaxed) == hash; });
  }

 private:
  std::array<std::atomic<uint32_t>, wire::kMostBusyCounters> hashes_{};
};

}  // namespace larch::client

#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "server/subtree_index.h"

namespace larch::server {

// Tells at once that nothing has been written lately to most places, however many writes there were.
class WriteFilter {
 public:
  // Inputs' numbers must not fall.
  void note(const Home& home, uint64_t input) {
    last_ = input;
    if (home.global == 0) {
      last_across_globals_ = input;
      return;
    }
    by_hash_[slot(home.global)] = input;
    by_hash_[slot(home.subtree != 0 ? home.subtree : ~home.global)] = input;
  }

  // No earlier than the last write that may overlap a span with this home.
  uint64_t last_write(const Home& home) const {
    if (home.global == 0) return last_;
    if (home.subtree == 0) return std::max(last_across_globals_, by_hash_[slot(home.global)]);
    return std::max({last_across_globals_, by_hash_[slot(~home.global)], by_hash_[slot(home.subtree)]});
  }

 private:
  static constexpr size_t kSlots = 1 << 15;
  static size_t slot(size_t hash) { return (hash >> 1) % kSlots; }  // A Home's hashes are all odd.

  // Under a global's hash is its last write, and under the complement its last one across subtrees.
  std::vector<uint64_t> by_hash_ = std::vector<uint64_t>(kSlots);
  uint64_t last_across_globals_ = 0;
  uint64_t last_ = 0;
};

}  // namespace larch::server

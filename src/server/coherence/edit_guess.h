#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstdint>

#include "server/coherence/subtree_index.h"

namespace larch::server {

// Learns for each global whether a lock on one of its subtrees is followed by a write there. It affects only
// speed, so a collision of hashes costs at most a recall too many or too few.
class EditGuess {
 public:
  // True if a write will probably follow. Never for a lock on a whole global.
  bool on_lock(const Home& home) {
    if (home.subtree == 0) return false;
    locked_.set(slot(home.subtree, locked_));
    uint8_t& credit = credits_[slot(home.global, credits_)];
    if (credit == 0) return false;
    --credit;
    return true;
  }

  void on_write(const Home& home) {
    const size_t subtree = slot(home.subtree, locked_);
    if (home.subtree == 0 || !locked_.test(subtree)) return;
    locked_.reset(subtree);
    uint8_t& credit = credits_[slot(home.global, credits_)];
    credit = std::min(credit + kEditWorth, kMostCredit);
  }

 private:
  static constexpr int kEditWorth = 2;  // So one lock in two must lead to a write.
  static constexpr int kMostCredit = 64;

  // A Home's hashes are odd.
  static size_t slot(size_t hash, const auto& table) { return (hash >> 1) % table.size(); }

  std::bitset<1 << 20> locked_;  // And not written since.
  std::array<uint8_t, 1 << 14> credits_{};
};

}  // namespace larch::server

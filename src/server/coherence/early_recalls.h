#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstdint>

#include "server/coherence/range_leases.h"

namespace larch::server {

// Starts a write's recalls with the lock that comes before it, which takes a round trip out of a save. It
// learns for each global whether a lock on one of its subtrees is followed by a write there. It affects only
// speed, so a collision of hashes costs at most a recall too many or too few.
class EarlyRecalls {
 public:
  explicit EarlyRecalls(RangeLeases& leases) : leases_(leases) {}

  // The agent is about to be granted this lock. A lock on a whole global recalls nothing.
  void on_locking(Instant now, AttachmentId attachment, const Lock& lock) {
    if (lock.mode != LockMode::exclusive || lock.names.empty()) return;
    const Span span = Span::subtree(lock.names.front());
    const Home home = Home::of(span);
    if (home.subtree == 0) return;
    locked_.set(slot(home.subtree, locked_));
    uint8_t& credit = credits_[slot(home.global, credits_)];
    if (credit == 0) return;
    --credit;
    leases_.recall_ahead(now, attachment, span);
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

  RangeLeases& leases_;
  std::bitset<1 << 20> locked_;  // And not written since.
  std::array<uint8_t, 1 << 14> credits_{};
};

}  // namespace larch::server

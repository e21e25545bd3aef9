#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstdint>

#include "server/coherence/range_leases.h"
#include "tree/lineage.h"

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
    const Lineage lineage = Lineage::of(span);
    if (lineage.depth < 2) return;
    locked_.set(lineage.subtrees[1] % locked_.size());
    uint8_t& credit = credit_of(lineage);
    if (credit == 0) return;
    --credit;
    leases_.recall_ahead(now, attachment, span);
  }

  void on_write(const Lineage& lineage) {
    const size_t subtree = lineage.subtrees[1] % locked_.size();
    if (lineage.depth < 2 || !locked_.test(subtree)) return;
    locked_.reset(subtree);
    uint8_t& credit = credit_of(lineage);
    credit = std::min(credit + kEditWorth, kMostCredit);
  }

 private:
  static constexpr int kEditWorth = 2;  // So one lock in two must lead to a write.
  static constexpr int kMostCredit = 64;

  uint8_t& credit_of(const Lineage& lineage) { return credits_[lineage.subtrees[0] % credits_.size()]; }

  RangeLeases& leases_;
  std::bitset<1 << 20> locked_;  // And not written since.
  std::array<uint8_t, 1 << 14> credits_{};
};

}  // namespace larch::server

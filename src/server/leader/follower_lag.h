#pragma once

#include <utility>

#include "consensus/raft.h"

namespace larch::server {

// A commit needs only the followers' logs, so their stores can fall any distance behind. Whichever took over
// would then answer nothing until it had caught up. So bulk work waits while even the readiest is late.
class FollowerLag {
 public:
  // Late means that it hasn't applied what was committed one to two periods ago.
  static constexpr Duration kPeriod = 500ms;

  bool poll(Instant now, const consensus::Raft& raft) {
    if (now >= next_sample_) {
      next_sample_ = now + kPeriod;
      due_ = std::exchange(due_next_, raft.commit_index());
    }
    const std::optional<consensus::Successor> readiest = raft.readiest_successor();
    return readiest && readiest->applied < due_;
  }

 private:
  Instant next_sample_;
  Index due_;
  Index due_next_;
};

}  // namespace larch::server

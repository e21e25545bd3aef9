#pragma once

#include <algorithm>

#include "base/id.h"
#include "base/time.h"

namespace larch::consensus {

// How long an entry sent at an average moment of the last second or so took to reach one follower's disk. So
// a pause counts by its length.
class AnswerTimer {
 public:
  void on_sent(Instant now, Index last);
  void on_synced(Instant now, Index synced);
  Duration usual() const { return usual_; }
  // The same, unless the entry that is being timed has already taken longer.
  Duration at_least(Instant now) const { return timed_ ? std::max(usual_, now - sent_) : usual_; }
  // Steady enough to rank followers by, and yet it shows a disk that hangs.
  Duration unless_hung(Instant now) const { return at_least(now) > usual_ + kHung ? at_least(now) : usual_; }

 private:
  static constexpr Duration kHung = 1s;

  Index timed_;
  Instant sent_;
  Instant last_answer_;
  Duration usual_{};
};

}  // namespace larch::consensus

#pragma once

#include <vector>

#include "base/id.h"
#include "base/time.h"

namespace larch::server {

// Decides, period by period, when a server should ask some of its subscribers to take their news elsewhere.
// The leader answers soonest, so they stay there while it has room.
class Spreader {
 public:
  static constexpr Duration kPeriod = 200ms;

  struct Other {
    ServerId id;
    double strain = 0;
  };
  struct Period {
    double strain = 0;
    double messages = 0;  // To subscribers, for each second.
    size_t subscribers = 0;
    bool leads = false;
    std::vector<Other> others;  // That could take them. For a follower, only the leader.
  };

  // Where each of so many should go.
  std::vector<ServerId> end_period(const Period& period);

 private:
  unsigned busy_periods_ = 0;
  unsigned calm_periods_ = 0;  // Of the leader.
  size_t turn_ = 0;
};

}  // namespace larch::server

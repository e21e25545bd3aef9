#pragma once

#include <optional>
#include <utility>

#include "wire/message.h"

namespace larch::server {

// On the leader: hears from followers that can't relay to it. Old connections keep it in office after its
// name has moved, but it would expire the sessions of every agent that needs a new one.
class ReachWatch {
 public:
  // Whom to hand over to, if it is time. An empty id stands for any server.
  std::optional<ServerId> on_complaint(Instant now, ServerId from) {
    if (std::exchange(last_, now) < now - kLongestGap) since_ = now;
    if (now < since_ + kPatience) return std::nullopt;
    since_ = now;
    // The agent is known to reach that follower. But if we still lead after one try, it may be too slow.
    return std::exchange(has_tried_, true) ? ServerId{} : from;
  }
  // An agent has attached directly, so it is the followers' own way to us that fails, and nobody is stranded.
  void on_reached() { last_ = Instant::min(); }

 private:
  static constexpr Duration kPatience = 2s;
  static constexpr Duration kLongestGap = 4s;  // An agent that has no way tries more often.

  Instant since_;
  Instant last_ = Instant::min();
  bool has_tried_ = false;
};

}  // namespace larch::server

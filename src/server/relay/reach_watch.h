#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "wire/message.h"

namespace larch::server {

// On the leader: hears from followers that can't relay to it. Old connections keep it in office after its
// name has moved, but it would expire the sessions of every agent that needs a new one.
class ReachWatch {
 public:
  // Whom to hand over to, if it is time. An empty id stands for any server.
  std::optional<ServerId> on_complaint(Instant now, ServerId from,
                                       const std::vector<wire::Epoch>& attachments) {
    bool is_time = false;
    for (const wire::Epoch epoch : attachments) {
      Agent& agent = agent_of(now, epoch);
      if (epoch <= agent.reached) continue;
      if (std::exchange(agent.missed_at, now) < now - kLongestGap) agent.missed_since = now;
      is_time = is_time || now >= std::max(agent.missed_since, acted_at_) + kPatience;
    }
    if (!is_time) return std::nullopt;
    acted_at_ = now;
    // The agent is known to reach that follower. But if we still lead after one try, it may be too slow.
    return std::exchange(has_tried_, true) ? ServerId{} : from;
  }
  // That agent has found a way, so it is not stranded. Another may be, as the way may be an old connection.
  void on_reached(Instant now, wire::Epoch epoch) {
    Agent& agent = agent_of(now, epoch);
    agent.reached = std::max(agent.reached, epoch);
    agent.missed_at = Instant::min();
  }

 private:
  static constexpr Duration kPatience = 2s;
  static constexpr Duration kLongestGap = 4s;  // An agent that has no way tries more often.
  static constexpr Duration kMemory = 60s;     // Beyond any dial, at whose end a complaint may come.

  struct Agent {
    Instant heard_of;
    wire::Epoch reached;
    Instant missed_since;
    Instant missed_at = Instant::min();
  };

  // An agent's epochs rise by one from a random start, so their upper half tells it from the others.
  Agent& agent_of(Instant now, wire::Epoch epoch) {
    if (now >= forgets_at_) {
      forgets_at_ = now + kMemory;
      std::erase_if(agents_, [&](const auto& pair) { return pair.second.heard_of < now - kMemory; });
    }
    Agent& agent = agents_[epoch.value >> 32];
    agent.heard_of = now;
    return agent;
  }

  std::map<uint64_t, Agent> agents_;
  Instant forgets_at_;
  Instant acted_at_ = Instant::min();
  bool has_tried_ = false;
};

}  // namespace larch::server

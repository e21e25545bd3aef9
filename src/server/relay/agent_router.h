#pragma once

#include <map>
#include <vector>

#include "consensus/raft.h"
#include "server/admin/counters.h"
#include "server/leader/attachments.h"
#include "server/relay/packet_gauge.h"
#include "server/relay/strain_gauge.h"
#include "server/stewards/stewards.h"

namespace larch::server {

// A leader that is strained, or near its packet budget, sends agents to the other servers at its site, which
// become their stewards. That costs every write a round trip, so they are called back once there is room.
class AgentRouter {
 public:
  struct Parts {
    const consensus::Raft& raft;
    wire::Outbox& outbox;
    Attachments& attachments;
    Proposer& proposer;
    const Stewards& stewards;
    const Options& options;
    Counters& counters;
  };

  AgentRouter(const Parts& parts, Instant now)
      : parts_(parts), period_start_(now), packets_(parts.outbox.packets()), counted_(parts.counters) {}

  // Whether an agent that attaches through that server is to be its ward. Else the server only relays it.
  bool appoints(ServerId server) const;
  Instant poll(Instant now);
  // The connections of stewards whose wards must be detached.
  std::vector<wire::ConnectionId> take_dismissed() { return std::exchange(dismissed_, {}); }
  // It has closed, or its agent has attached on it.
  void forget(wire::ConnectionId connection) { sent_away_.erase(connection); }
  void note_starvation(ServerId server, bool is_starved) { is_starved_[server] = is_starved; }
  // Half the agents or more are away, so the followers' links are filling too.
  bool is_short_of_packets() const;

 private:
  Instant watch_stewards(Instant now);
  void dismiss(Instant now, ServerId steward);
  Instant probe(Instant now, Instant owed_since);
  void call_back_from(Instant now, ServerId follower);
  void end_period(Instant now);
  void measure(Instant now);
  void call_back(size_t count);
  void send_away(Instant now, size_t count, const std::vector<ServerId>& followers);
  bool is_fit(ServerId server) const;
  std::vector<ServerId> followers_that_keep_up(Instant now);
  Stewards::Standing standing_of(ServerId server) const;
  std::vector<AttachmentId> choose(bool relayed, size_t count);

  const Parts parts_;
  Instant polled_at_;
  Instant judges_from_;
  Instant next_probe_;
  Instant period_start_;
  uint64_t packets_;  // These three at that time.
  Counters counted_;
  Index committed_;
  double turns_ = 0;  // Of the event loop, since then.
  PacketGauge packet_gauge_;
  StrainGauge strain_gauge_;
  size_t moves_ = 0;
  size_t turn_ = 0;  // Among followers.
  // Of calling agents back. At zero no steward is wanted.
  size_t periods_to_dismiss_ = parts_.options.forced_wards_percent > 0 ? 1 : 0;
  std::map<wire::ConnectionId, ServerId> sent_away_;  // By the agent's own connection, which stays open.
  std::map<ServerId, Instant> awaited_;  // Since when agents have been sent there, while none has arrived.
  std::map<ServerId, Instant> resting_;  // Until when.
  std::map<ServerId, bool> is_starved_;
  std::vector<wire::ConnectionId> dismissed_;
};

}  // namespace larch::server

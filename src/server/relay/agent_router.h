#pragma once

#include <map>
#include <vector>

#include "consensus/raft.h"
#include "server/admin/counters.h"
#include "server/leader/attachments.h"
#include "server/relay/packet_gauge.h"

namespace larch::server {

// A leader that is near its packet budget sends some agents through its followers, which answer their reads
// and pass the rest on in batches. That costs those agents a round trip, so they are called back once there
// is room. Without a budget no agent is moved.
class AgentRouter {
 public:
  AgentRouter(const consensus::Raft& raft, wire::Outbox& outbox, Attachments& attachments, Counters& counters,
              Instant now)
      : raft_(raft),
        outbox_(outbox),
        attachments_(attachments),
        counters_(counters),
        period_start_(now),
        packets_(outbox.packets()) {}

  void poll(Instant now);
  void on_close(wire::ConnectionId connection) { sent_away_.erase(connection); }
  // Half the agents or more are away, so the followers' links are filling too.
  bool is_short_of_packets() const;

 private:
  void call_back_from(Instant now, ServerId follower);
  void end_period(Instant now);
  std::vector<ServerId> followers_that_keep_up(Instant now);
  void move(bool relayed, size_t count, const std::vector<ServerId>& through);

  const consensus::Raft& raft_;
  wire::Outbox& outbox_;
  Attachments& attachments_;
  Counters& counters_;
  Instant polled_at_;
  Instant judges_from_;
  Instant period_start_;
  uint64_t packets_;  // These two at that time.
  Index committed_;
  double turns_ = 0;  // Of the event loop, since then.
  PacketGauge gauge_;
  size_t moves_ = 0;
  std::map<wire::ConnectionId, ServerId> sent_away_;  // By the agent's own connection, which stays open.
};

}  // namespace larch::server

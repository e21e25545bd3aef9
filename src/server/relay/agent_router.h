#pragma once

#include <map>
#include <vector>

#include "consensus/raft.h"
#include "server/admin/counters.h"
#include "server/leader/attachments.h"
#include "server/options.h"
#include "server/relay/packet_gauge.h"

namespace larch::server {

// A leader that is near its packet budget sends agents through the other servers at its site, which pass
// their messages on in batches. That costs each call a round trip, so they are called back once there is
// room.
class AgentRouter {
 public:
  struct Parts {
    const consensus::Raft& raft;
    wire::Outbox& outbox;
    Attachments& attachments;
    const Options& options;
    Counters& counters;
  };

  AgentRouter(const Parts& parts, Instant now)
      : parts_(parts), period_start_(now), packets_(parts.outbox.packets()) {}

  void poll(Instant now);
  void on_attached(Path path);
  // It has closed.
  void forget(wire::ConnectionId connection) { sent_away_.erase(connection); }
  void note_starvation(ServerId server, bool is_starved) { is_starved_[server] = is_starved; }
  // Half the agents or more are away, so the followers' links are filling too.
  bool is_short_of_packets() const;

 private:
  void call_back_from(Instant now, ServerId follower);
  void end_period(Instant now);
  void measure(Instant now);
  void call_back(size_t count);
  void send_away(Instant now, size_t count, const std::vector<ServerId>& followers);
  bool is_fit(ServerId server) const;
  std::vector<ServerId> followers_that_keep_up(Instant now);
  std::vector<AttachmentId> choose(bool relayed, size_t count);

  const Parts parts_;
  Instant polled_at_;
  Instant judges_from_;
  Instant period_start_;
  uint64_t packets_;  // These two at that time.
  Index committed_;
  double turns_ = 0;  // Of the event loop, since then.
  PacketGauge packet_gauge_;
  size_t moves_ = 0;
  size_t turn_ = 0;  // Among followers.
  size_t periods_of_calling_back_ = 0;
  std::map<wire::ConnectionId, ServerId> sent_away_;  // By the agent's own connection, which stays open.
  std::map<ServerId, Instant> awaited_;  // Since when agents have been sent there, while none has arrived.
  std::map<ServerId, Instant> resting_;  // Until when.
  std::map<ServerId, bool> is_starved_;
};

}  // namespace larch::server

#pragma once

#include <optional>
#include <utility>

#include "agent/counters.h"
#include "agent/servers.h"

namespace larch::agent {

// Keeps the agent attached to the leader: directly if it can, and else through a follower.
class Uplink {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_attached(Instant now) = 0;
    // Nothing more of the attachment will arrive. Called before the server is told.
    virtual void on_detached() = 0;
    virtual bool wants_lease() = 0;
    virtual void on_lease(Instant end) = 0;
    virtual void on_server_message(Instant now, wire::Message&& message) = 0;
  };

  Uplink(wire::Transport& transport, Listener& listener, Counters& counters,
         const std::vector<wire::ServerAddress>& servers, uint64_t seed);

  void on_message(Instant now, wire::ConnectionId connection, wire::Message&& message);
  void on_close(Instant now, wire::ConnectionId connection, const std::string& reason);
  Instant poll(Instant now);
  // Ends the attachment, if there is one, and tells the server.
  void leave(Instant now);

  const Servers& servers() const { return servers_; }
  bool attached() const { return attached_; }
  // Whether anything was sent since the last call. A heartbeat makes it so at least twice a second.
  bool take_sent() { return std::exchange(sent_, false); }
  // These three only while attached.
  void send(const wire::Message& message) {
    sent_ = true;
    transport_.send(way_->connection, message);
  }
  // For what a client sent. A heartbeat that went along with a recall's answer would be in step with every
  // agent's.
  void forward(const wire::Message& message) {
    forwarded_ = true;
    send(message);
  }
  size_t backlog() const { return transport_.backlog(way_->connection); }

 private:
  void attach(Instant now);
  void on_attached(Instant now);
  void on_heartbeat_reply(Instant now, const wire::HeartbeatReply& reply);
  void on_reroute(Instant now, ServerId through);
  void send_heartbeat(Instant now);
  Duration jittered(Duration period);
  Instant silence_deadline() const;

  wire::Transport& transport_;
  Listener& listener_;
  Counters& counters_;
  std::mt19937_64 random_;
  Servers servers_;

  std::optional<Way> way_;  // Of the attachment, or of the Attach that awaits its answer.
  bool attached_ = false;
  bool sent_ = false;
  bool forwarded_ = false;  // Since the last poll.
  uint64_t epoch_ = wire::kEpochsWithEscrow;
  Instant attach_at_;
  Backoff attach_backoff_{4ms, 100ms};
  Instant lost_since_ = kNever;  // Since when no server has named a leader.

  uint64_t heartbeat_tag_ = 0;
  Instant asked_at_ = kNever;  // When the unanswered Attach or Heartbeat left.
  uint64_t hits_reported_ = 0;
  Instant heard_at_;
  Instant beat_at_;  // When the last Heartbeat left.
  Instant heartbeat_at_;
  bool lease_asked_ = false;  // By the last Heartbeat.
};

}  // namespace larch::agent

#pragma once

#include <optional>
#include <utility>

#include "agent/counters.h"
#include "agent/uplink/juror.h"
#include "agent/uplink/news_source.h"
#include "agent/uplink/pulse.h"
#include "agent/uplink/servers.h"
#include "wire/flow/outbox.h"

namespace larch::agent {

// Keeps the agent attached to the leader: directly if it can, and else through a follower.
class Uplink {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // An Attach has left, and pings may follow it.
    virtual void on_attaching(Instant now) = 0;
    virtual void on_attached() = 0;
    // Nothing more of the attachment will arrive. Called before the server is told.
    virtual void on_detached() = 0;
    virtual bool wants_lease() = 0;
    virtual bool needs_lease() = 0;  // Even from a leader with a packet budget.
    virtual void on_lease(Instant end) = 0;
    virtual void on_server_message(Instant now, wire::Message&& message) = 0;
  };

  Uplink(wire::Transport& transport, Listener& listener, Counters& counters,
         const std::vector<wire::ServerAddress>& servers, uint64_t seed, std::string machine);

  void on_message(Instant now, wire::ConnectionId connection, wire::Message&& message);
  void on_close(Instant now, wire::ConnectionId connection, const std::string& reason);
  Instant poll(Instant now);
  // After poll(), and after all that the turn sends.
  Instant flush(Instant now) { return outbox_.poll(now); }
  // Ends the attachment, if there is one, and tells the server.
  void leave(Instant now);

  const Servers& servers() const { return servers_; }
  const std::string& rights() const { return rights_; }  // Of the last attachment.
  bool attached() const { return pulse_.has_value(); }
  bool takes_pings() const { return way_.has_value(); }
  // These two only while it does.
  size_t backlog() const { return outbox_.backlog(way_->connection); }
  // A near leader with a packet budget gets it with the next packet, or within half a second.
  void forward_ping(Instant now, wire::Ping ping);
  // Whether anything was sent since the last call. A heartbeat makes it so at least once a second.
  bool take_sent() { return std::exchange(sent_, false); }

  // Where to subscribe, or nowhere. `current` is where the subscription is, if there is one.
  wire::ConnectionId source_of_news(Instant now, wire::ConnectionId current);
  NewsSource& news_source() { return news_source_; }
  // When to give up on that source, which has owed an answer since then. The attachment has its own limit.
  Instant end_of_patience(wire::ConnectionId source, Instant owed_since) const;
  void send_on(wire::ConnectionId connection, const wire::Message& message);  // For a subscription.
  Duration round_trip() const { return round_trip_; }

  // The rest only while attached.
  void send(const wire::Message& message);
  // For what a client sent. A heartbeat that went along with a recall's answer would be in step with every
  // agent's.
  void forward(const wire::Message& message) {
    company_ = Pulse::Company::call;
    juror_.on_call();
    send(message);
  }
  bool should_end_lease(Instant now);  // Call at each recall.
  void answer_recall(const wire::Recalled& answer);
  // Whether the link is so far behind that a heartbeat takes longer than on the worst that is allowed.
  bool is_choked(Instant now) const;

 private:
  bool saves_packets() const { return outbox_.budget() != 0; }
  Duration wait_before_detour() const;
  void attach(Instant now);
  void on_attached(Instant now);
  void on_reroute(Instant now, ServerId through);
  void beat(Instant now);
  void send_timings(Instant now);
  Instant silence_deadline() const;

  wire::Outbox outbox_;  // With the last leader's budget.
  Listener& listener_;
  Counters& counters_;
  std::mt19937_64 random_;
  Servers servers_;
  NewsSource news_source_;
  Juror juror_{outbox_, servers_, random_()};

  std::optional<Way> way_;  // Of the attachment, or of the Attach that awaits its answer.
  wire::Epoch epoch_{random_() / 2};
  Instant attach_at_;
  Instant pings_paid_until_;  // Each packet of them costs a gap.
  Instant pings_leave_at_;
  Instant attach_sent_;
  Term attached_term_;  // These two of the last attachment.
  wire::Epoch attached_epoch_;
  std::string rights_;
  bool offers_news_ = false;  // As the last leader said.
  Backoff attach_backoff_{4ms, 100ms};
  Instant lost_since_ = kNever;  // Since when no server has named a leader.

  std::optional<Pulse> pulse_;  // While attached.
  bool sent_ = false;
  Pulse::Company company_ = Pulse::Company::none;  // Since the last poll.
  uint64_t hits_reported_ = 0;
  Instant heard_at_;
  Duration round_trip_{};  // To the leader, when last measured.
};

}  // namespace larch::agent

#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "server/stewards/steward.h"
#include "wire/flow/outbox.h"

namespace larch::server {

// On a follower: passes agents' attachments on to the leader, all on one connection. The leader treats each
// like a direct one, unless it makes this server that agent's Steward.
class Relay {
 public:
  explicit Relay(const Steward::Parts& parts) : parts_(parts), outbox_(parts.outbox) {}

  // Ends every attachment if the leader or the term has changed. The address is empty while there is none.
  void set_leader(Term term, const std::string& address);
  void set_applied(Index applied) {
    if (steward_) steward_->set_applied(applied);
  }
  void on_read(ReadJobPtr job) {
    if (steward_) steward_->on_read(std::move(job));
  }
  void on_pause() {
    if (steward_) steward_->on_pause();
  }
  size_t ranges() const { return steward_ ? steward_->ranges() : 0; }
  void from_agent(Instant now, wire::ConnectionId agent, wire::Message&& message);
  void from_leader(Instant now, wire::Relayed relayed);
  void on_bulletin(Instant now, const wire::Bulletin& bulletin);
  void on_open(wire::ConnectionId connection);
  void on_close(Instant now, wire::ConnectionId connection);
  Instant poll(Instant now);
  bool is_upstream(wire::ConnectionId connection) const { return connection == upstream_; }
  // The attachments for which the leader's address has led nowhere, or to a process that doesn't lead, since
  // the last call.
  std::vector<wire::Epoch> take_misses() { return std::exchange(misses_, {}); }

 private:
  struct Channel {
    wire::ConnectionId agent;
    wire::Attach attach;
    Instant waits_since = kNever;  // For the answer to its Attach or its Heartbeat.
    AttachmentId ward;
  };

  void attach(Instant now, wire::ConnectionId agent, const wire::Attach& request);
  void end_channel_of(Instant now, wire::ConnectionId agent, bool gave_up = false);
  Steward& steward();
  void end_all();
  void miss_all_tries();
  void hand_down(wire::ChannelId channel, wire::Answers&& answers);
  void reassure_agents();
  Instant close_if_silent(Instant now);
  void pass_on_attach(wire::ChannelId channel, const wire::Attach& request);
  void pass_on(wire::ChannelId channel, std::string message, const wire::Peer& agent = {});

  const Steward::Parts parts_;
  wire::Outbox& outbox_;
  std::unique_ptr<Steward> steward_;
  Term term_;
  std::string address_;
  wire::ConnectionId upstream_;
  Instant dialled_at_;
  std::vector<wire::Epoch> tries_;  // Since the dial, until the upstream has attached an agent.
  std::vector<wire::Epoch> misses_;
  bool upstream_open_ = false;
  bool upstream_leads_ = false;  // It has attached an agent.
  // Since when the leader has owed an answer and sent nothing, even if the agent that asked has left.
  Instant silent_since_ = kNever;
  wire::ChannelId last_channel_;
  Instant next_reassurance_;
  std::map<wire::ChannelId, Channel> channels_;
  std::map<wire::ConnectionId, wire::ChannelId> channel_of_;
};

}  // namespace larch::server

#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "server/options.h"
#include "wire/flow/outbox.h"

namespace larch::server {

// On a follower: passes agents' attachments on to the leader, all on one connection. The leader treats each
// like a direct one.
class Relay {
 public:
  Relay(wire::Outbox& outbox, const Options& options) : outbox_(outbox), options_(options) {}

  // Ends every attachment if the leader or the term has changed. The address is empty while there is none.
  void set_leader(Term term, const std::string& address);
  void from_agent(Instant now, wire::ConnectionId agent, wire::Message&& message);
  void from_leader(Instant now, wire::Relayed relayed);
  void on_bulletin(const wire::Bulletin& bulletin);
  void on_open(wire::ConnectionId connection);
  void on_close(wire::ConnectionId connection);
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
    bool is_ward = false;          // Its leader keeps no track of its ranges, so it must get none.
  };

  void attach(Instant now, wire::ConnectionId agent, const wire::Attach& request);
  void end_channel_of(wire::ConnectionId agent);
  bool turns_back_ward(wire::ChannelId id);
  void end_all();
  void miss_all_tries();
  void hand_down(wire::ChannelId channel, wire::Answers&& answers);
  void reassure_agents();
  Instant close_if_silent(Instant now);
  void pass_on_attach(wire::ChannelId channel, const wire::Attach& request);
  void pass_on(wire::ChannelId channel, std::string message, const wire::Peer& agent = {});

  wire::Outbox& outbox_;
  const Options& options_;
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
  std::map<wire::ConnectionId, wire::Epoch> turned_back_;  // What each had given up.
  std::map<wire::ChannelId, Channel> channels_;
  std::map<wire::ConnectionId, wire::ChannelId> channel_of_;
};

}  // namespace larch::server

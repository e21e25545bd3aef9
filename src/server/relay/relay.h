#pragma once

#include <map>
#include <string>
#include <vector>

#include "server/follower_reads/follower_reader.h"
#include "server/leader/commit_timer.h"
#include "server/leader/pacer.h"
#include "wire/transport.h"

namespace larch::server {

// On a follower: passes agents' attachments on to the leader, all on one connection. The leader treats each
// like a direct one, except that most Reads reach it as Drafts.
class Relay {
 public:
  Relay(ServerId self, wire::Transport& transport, Host& host, const Options& options, Counters& counters)
      : transport_(transport),
        options_(options),
        reader_(host, options, counters),
        pacer_(transport, options),
        last_channel_(channel_base(self)) {}

  // Ends every attachment if the leader or the term has changed. The address is empty while there is none.
  void set_leader(Term term, const std::string& address);
  void set_applied(Index applied) { reader_.set_applied(applied); }
  void time_commits(Instant now, Index last, Index committed) {
    commits_.poll(now, last, committed);
    pacer_.set_commit_time(commits_.mean());
  }
  void on_read(ReadJob&& job) { reader_.on_read(std::move(job)); }
  void from_agent(Instant now, wire::ConnectionId agent, const wire::Message& message);
  void from_leader(Instant now, const wire::Relayed& relayed);
  void on_open(wire::ConnectionId connection);
  void on_close(wire::ConnectionId connection);
  Instant poll(Instant now);
  bool is_upstream(wire::ConnectionId connection) const { return connection == upstream_; }

 private:
  struct Channel {
    wire::ConnectionId agent;
    uint64_t epoch = 0;
  };

  void attach(wire::ConnectionId agent, const wire::Attach& request);
  void end_channel_of(wire::ConnectionId agent);
  void end_all();
  void hand_down(wire::ConnectionId agent, wire::Answers&& answers);
  Instant send_batch(Instant now);
  void pass_on(uint64_t channel, std::string message);

  wire::Transport& transport_;
  const Options& options_;
  FollowerReader reader_;
  Pacer pacer_;
  CommitTimer commits_{Instant{}};
  Term term_;
  std::string address_;
  wire::ConnectionId upstream_;
  bool upstream_open_ = false;
  std::vector<wire::Message> batch_;  // For the leader.
  Instant next_batch_;
  uint64_t last_channel_;
  std::map<uint64_t, Channel> channels_;
  std::map<wire::ConnectionId, uint64_t> channel_of_;
};

}  // namespace larch::server

#pragma once

#include <map>
#include <set>
#include <vector>

#include "server/admin/counters.h"
#include "server/leader/path.h"
#include "server/options.h"

namespace larch::server {

// An agent that goes through a follower keeps its own connection to the leader open. The leader notices that
// follower's silence long before the agent could, and calls it back on that connection.
//
// Only speed depends on this: an agent that is missed leaves by itself, about a second later.
class Lifelines {
 public:
  Lifelines(ServerId self, wire::Transport& transport, const Options& options, Counters& counters)
      : self_(self), transport_(transport), options_(options), counters_(counters) {}

  void on_attached(Path path, uint64_t epoch);
  // The agent of that attachment has been told to go there. It may be stranded before we hear of it again.
  void on_sent_through(ServerId server, uint64_t epoch);
  void on_connection_closed(wire::ConnectionId connection);
  Instant poll(Instant now, std::vector<ServerId> silent);
  bool is_silent(ServerId follower) const;

 private:
  wire::ConnectionId line_of(uint64_t epoch) const;
  void forget_whereabouts(wire::ConnectionId line);

  const ServerId self_;
  wire::Transport& transport_;
  const Options& options_;
  Counters& counters_;
  std::map<uint64_t, wire::ConnectionId> lines_;             // By what an agent's epochs have in common.
  std::map<ServerId, std::set<wire::ConnectionId>> behind_;  // Each follower, or on the way there.
  std::vector<ServerId> silent_;
  Instant next_call_;
};

}  // namespace larch::server

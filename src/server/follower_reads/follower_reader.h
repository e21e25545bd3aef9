#pragma once

#include <map>
#include <optional>
#include <vector>

#include "server/admin/counters.h"
#include "server/host.h"
#include "server/options.h"

namespace larch::server {

// On a follower: runs relayed reads on its own store, and keeps the answers while the leader checks them.
// An answer leaves when its Verdict arrives, so it has the place in the stream that the leader's own would.
class FollowerReader {
 public:
  struct Outgoing {
    wire::ChannelId channel;
    wire::Message message;
  };

  FollowerReader(Host& host, const Options& options, Counters& counters)
      : host_(host), options_(options), counters_(counters) {}

  // The store holds at least the log up to `applied`. None: it is not fit to be read.
  void set_applied(Index applied) { applied_ = applied; }
  // False if the reads are for the leader to run.
  bool submit(Instant now, wire::ChannelId channel, const wire::Reads& reads);
  void on_read(ReadJobPtr job);
  // What to send to the agent, if the draft was accepted.
  std::optional<wire::Answers> on_verdict(const wire::Verdict& verdict);
  void end_channel(wire::ChannelId channel);
  Instant poll(Instant now);
  // Drafts, and the Reads that were given up.
  std::vector<Outgoing> take_for_leader() { return std::exchange(for_leader_, {}); }

 private:
  struct Running {
    wire::ChannelId channel;
    Index applied;
    Instant deadline;
    wire::Reads reads;
  };
  struct Kept {
    wire::ChannelId channel;
    size_t bytes = 0;
    wire::Answers answers;
  };

  Host& host_;
  const Options& options_;
  Counters& counters_;
  Index applied_;
  wire::DraftNumber last_number_;
  std::vector<ReadJobPtr> arrived_;
  size_t jobs_ = 0;   // Not yet back from the host, even if given up.
  size_t bytes_ = 0;  // Of those jobs and of the kept answers.
  std::map<wire::DraftNumber, Running> running_;
  std::map<wire::DraftNumber, Kept> kept_;
  std::vector<Outgoing> for_leader_;
};

}  // namespace larch::server

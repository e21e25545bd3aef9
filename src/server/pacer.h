#pragma once

#include <deque>
#include <map>
#include <vector>

#include "server/options.h"
#include "wire/transport.h"

namespace larch::server {

// Sends to a follower's agents. When replies to writes are more than the machine has packets for, it spaces
// out each agent's packets, so that they carry several. Sessions that are answered together send their next
// writes together, which saves as many packets coming in. Any other message leaves at once, behind what was
// held.
class Pacer {
 public:
  Pacer(wire::Transport& transport, const Options& options) : transport_(transport), options_(options) {}

  void send(Instant now, wire::ConnectionId agent, wire::Message message);
  void send_at_once(wire::ConnectionId agent, const wire::Message& message);
  void send_held(wire::ConnectionId agent);
  Instant poll(Instant now);

 private:
  // An agent that has lately been sent a reply.
  struct Resting {
    Instant since;
    std::vector<wire::Message> held;
  };

  void flush(wire::ConnectionId agent, Resting& resting);
  void choose_gap(Instant now);

  wire::Transport& transport_;
  const Options& options_;
  Duration gap_{};
  Instant counted_from_;
  uint64_t replies_ = 0;
  std::map<wire::ConnectionId, Resting> resting_;
  std::deque<wire::ConnectionId> by_age_;
};

}  // namespace larch::server

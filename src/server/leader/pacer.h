#pragma once

#include <map>
#include <set>
#include <vector>

#include "server/leader/path.h"
#include "server/options.h"

namespace larch::server {

// Sends to agents, in order, and lets messages that can wait share a packet with a later one. Whatever must
// leave takes along all that is held for its agent.
class Pacer {
 public:
  Pacer(wire::Transport& transport, const Options& options) : transport_(transport), options_(options) {}

  void send_at_once(Path path, const wire::Message& message);
  void send_by(Instant due, Path path, wire::Message message);
  // When replies to writes are more than the machine has packets for, each agent's are spaced out. Sessions
  // that are answered together send their next writes together, which saves as many packets coming in.
  void send_reply(Instant now, Path path, wire::Message reply);
  void set_commit_time(Duration mean) { commit_time_ = mean; }
  void send_held(Path path);
  Instant poll(Instant now);

 private:
  struct Outbox {
    std::vector<wire::Message> held;
    Instant due = kNever;
    bool holds_reply = false;
    Instant replied_at;
    Instant alarm = kNever;  // Its place in `alarms_`.
  };

  void hold(Instant due, Path path, Outbox& outbox, wire::Message message);
  void flush(Path path, Outbox& outbox);
  void wake_by(Instant time, Path path, Outbox& outbox);
  void choose_gap(Instant now);

  wire::Transport& transport_;
  const Options& options_;
  Duration commit_time_{};
  Duration gap_{};
  Instant counted_from_;
  uint64_t replies_ = 0;
  std::map<Path, Outbox> outboxes_;  // Of agents with something held, or within a gap.
  std::set<std::pair<Instant, Path>> alarms_;
};

}  // namespace larch::server

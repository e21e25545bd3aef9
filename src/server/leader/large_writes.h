#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <list>

#include "server/leader/attachments.h"
#include "server/leader/proposer.h"
#include "server/leader/scouting.h"

namespace larch::server {

// The log is one queue, so a small call waits for every large write that is ahead of it. Large writes
// therefore wait here instead, taking turns by session, with their sessions' later requests behind them. So
// does a request whose size says nothing of its work, until it has been scouted. To the rest of the leader
// that is only a slower network.
class LargeWrites {
 public:
  using Scout = std::function<void(Scouting::OfRequest)>;
  using OnTurn = std::function<void(Instant, AttachmentId, wire::Message&&)>;

  LargeWrites(Attachments& attachments, const Proposer& proposer, const Options& options, Counters& counters,
              Scout scout, OnTurn on_turn)
      : attachments_(attachments),
        proposer_(proposer),
        options_(options),
        counters_(counters),
        scout_(std::move(scout)),
        on_turn_(std::move(on_turn)) {}

  // Any message of an agent's has its turn now or later, unless it is a request that finds no room.
  void submit(Instant now, AttachmentId attachment, wire::Message&& message);
  void on_applied(const state::Outcome& outcome) { merging_ = outcome.merging; }
  void on_scouted(Instant now, const Scouting::OfRequest& scouted);
  // While followers lag, large writes only trickle.
  void poll(Instant now, bool followers_lag);

 private:
  struct Held {
    AttachmentId attachment;
    wire::Message message;
    size_t bytes = 0;
    size_t weight = bytes;  // More, if a scout finds that it is heavy.
    bool is_scouted = false;
  };

  bool is_shut(Instant now) const {
    return unapplied_bytes_ >= options_.large_write_window || (followers_lag_ && now < next_trickle_);
  }
  void pass(Instant now, Held&& held);
  void pass_first(Instant now, std::list<Held>& queue);
  void advance(Instant now, SessionId session);

  Attachments& attachments_;
  const Proposer& proposer_;
  const Options& options_;
  Counters& counters_;
  const Scout scout_;
  const OnTurn on_turn_;
  std::vector<Span> merging_;
  absl::flat_hash_map<SessionId, std::list<Held>> held_;
  std::deque<SessionId> turns_;  // Each of those once, unless it waits for a scout.
  size_t held_bytes_ = 0;
  std::deque<std::pair<InputNumber, size_t>> unapplied_;
  size_t unapplied_bytes_ = 0;
  bool followers_lag_ = false;
  Instant next_trickle_;
};

}  // namespace larch::server

#pragma once

#include <set>

#include "consensus/raft.h"
#include "server/peers.h"

namespace larch::server {

// Finds out when every member's program can apply entries of the newest format, so that servers can be
// upgraded one at a time. It asks for their status, which every release answers.
class FormatSurvey {
 public:
  FormatSurvey(const consensus::Raft& raft, Peers& peers) : raft_(raft), peers_(peers) {}

  // On a leader whose state has an older format. True, at most once a round, when all have said that they
  // can.
  bool poll(Instant now);
  void on_reply(const wire::AdminReply& reply);

 private:
  const consensus::Raft& raft_;
  Peers& peers_;
  uint64_t round_ = 0;
  Instant next_round_;
  std::set<ServerId> able_;  // In this round.
};

}  // namespace larch::server

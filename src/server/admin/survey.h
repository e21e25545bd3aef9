#pragma once

#include <map>
#include <optional>

#include "consensus/raft.h"
#include "server/peers.h"

namespace larch::server {

// A leader asks the other members for their status, in rounds of a second.
class Survey {
 public:
  struct Answer {
    Index applied;
    std::optional<uint64_t> stolen_percent;
  };

  Survey(const consensus::Raft& raft, Peers& peers) : raft_(raft), peers_(peers) {}

  // Begins a round if one is due. The answers of this round, so far.
  const std::map<ServerId, Answer>& ask(Instant now);
  void on_reply(const wire::AdminReply& reply);

 private:
  const consensus::Raft& raft_;
  Peers& peers_;
  uint64_t round_ = 0;
  Instant next_round_;
  std::map<ServerId, Answer> answers_;
};

}  // namespace larch::server

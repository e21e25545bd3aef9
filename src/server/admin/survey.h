#pragma once

#include <map>
#include <optional>

#include "consensus/raft.h"
#include "server/peers.h"

namespace larch::server {

// A leader asks the other members for their status, which every release answers, in rounds of a second.
class Survey {
 public:
  struct Answer {
    uint32_t newest_format = 1;
    Index applied;
    std::optional<uint64_t> stolen_percent;
  };

  Survey(const consensus::Raft& raft, Peers& peers) : raft_(raft), peers_(peers) {}

  // Begins a round if one is due. The answers of this round, so far.
  const std::map<ServerId, Answer>& ask(Instant now);
  void on_reply(const wire::AdminReply& reply);
  // True, at most once a round, when every member's program can apply entries of the newest format. So
  // servers can be upgraded one at a time.
  bool all_know_newest_format(Instant now);

 private:
  const consensus::Raft& raft_;
  Peers& peers_;
  uint64_t round_ = 0;
  uint64_t round_of_agreement_ = 0;
  Instant next_round_;
  std::map<ServerId, Answer> answers_;
};

}  // namespace larch::server

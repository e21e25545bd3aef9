#pragma once

#include <string_view>
#include <vector>

#include "server/leader/leader_term.h"
#include "usage/board.h"

namespace larch::server {

// One server's figures at one moment, for `larch status` and for metrics.
struct Health {
  struct Figure {
    std::string_view name;  // A count that only rises ends in _total.
    std::string_view help;
    uint64_t value = 0;
  };

  ServerId id;
  consensus::Report raft;
  Index applied;
  Counters counters;
  state::Counts counts;
  LeaderTerm::Load load;
  uint32_t format = 0;
  uint64_t archives = 0;
  Duration archive_age{};
  std::vector<wire::ServerAddress> unreached;
  bool is_arbiter = false;
  Duration replica_lag{};
  state::WallTime backed_up{};
  uint64_t certificates_with_rights = 0;
  std::string reminder;
  Term finished_promotion;  // The latest that is known to have elected a leader.
  usage::Expiry
      expiry;  // The nearest, of this server's certificate and those of the agents that report to it.

  std::vector<Figure> figures() const;
  std::string to_json() const;
};

}  // namespace larch::server

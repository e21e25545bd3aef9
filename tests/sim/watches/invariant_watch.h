#pragma once

#include <deque>
#include <vector>

#include "server/core.h"

namespace larch::sim {

// Has one start of one server check its own state, and checks how that state changes.
class InvariantWatch {
 public:
  // The entries that the server writes to its log.
  void on_logged(const consensus::Raft& raft, const std::vector<consensus::Entry>& entries);
  void on_applied(Index index);
  // After each event. Returns the first rule that is broken. The leader's parts take longer, and have every
  // few turns.
  std::string_view check(Instant now, const consensus::Raft& raft, const server::Core& core);

 private:
  struct Position {
    Term term;
    Index last;
    Index committed;
    bool leads = false;
  };

  Position before_;
  uint64_t events_ = 0;
  Term logged_in_;
  std::vector<state::Input> unapplied_;  // Those that it has logged as the leader of that term.
  std::deque<Index> indexes_;            // Of each of those.
};

}  // namespace larch::sim

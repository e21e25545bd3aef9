#pragma once

#include <optional>
#include <vector>

#include "gtm/library/process.h"

namespace larch::gtm {

// Asks the cluster about a try's reads, and leaves it its turn. An agent or a leader of 0.8.0 would end that,
// so there a second session asks.
class Checks {
 public:
  explicit Checks(Process& process) : process_(process) {}

  void look_at_peers();  // It takes a trip, and may end a turn.
  bool has_old_peer() const { return has_old_peer_; }
  void before_turn();
  void end_transaction() { aside_.reset(); }

  Result verdict_on(std::vector<Command> check);
  // Only their yes is sure. The first skips the log where it can, and so says that less often.
  bool are_plainly_unwritten(const std::vector<Span>& spans, LogPoint since, Term present);
  Result test_unwritten(const std::vector<Span>& spans, LogPoint since, Term present);

 private:
  std::optional<bool> ask_leader(const std::vector<Span>& spans, LogPoint since, Term present);
  Result ask_through_log(const std::vector<Span>& spans, LogPoint since);

  Process& process_;
  bool has_old_peer_ = false;
  std::optional<Session> aside_;
};

}  // namespace larch::gtm

#pragma once

#include <optional>
#include <vector>

#include "gtm/library/process.h"

namespace larch::gtm {

// Asks the cluster about a try's reads, and leaves it its turn.
class Checks {
 public:
  explicit Checks(Process& process) : process_(process) {}

  Result verdict_on(std::vector<Command> check);
  // Only their yes is sure. The first skips the log where it can, and so says that less often.
  Result test_quickly(const std::vector<Span>& spans, LogPoint since, Term present);
  Result test_unwritten(const std::vector<Span>& spans, LogPoint since, Term present);

 private:
  std::optional<Result> ask_leader(const std::vector<Span>& spans, LogPoint since, Term present);
  Result ask_through_log(const std::vector<Span>& spans, LogPoint since);

  Process& process_;
};

}  // namespace larch::gtm

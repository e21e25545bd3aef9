#pragma once

#include <map>
#include <optional>
#include <string>

#include "server/coherence/write_history.h"

namespace larch::server {

// What the latest logged writes will leave in their nodes, if they apply. The next claimant starts on those
// values at once, as guesses, so that a busy node's turn takes one round trip and no commit.
class UncommittedValues {
 public:
  UncommittedValues(const Proposer& proposer, const WriteHistory& history)
      : proposer_(proposer), history_(history) {}

  // It need not be shown every write.
  void on_logged(InputNumber input, const wire::Request& request);
  // Each guess that rests on a failed write fails too, so that chain must be broken.
  void on_conflict(Instant now, const wire::Reply& reply);
  void forget_applied();
  std::optional<Result> answer(Instant now, const Read& read) const;

 private:
  struct Value {
    InputNumber input;
    std::string bytes;
  };

  const Proposer& proposer_;
  const WriteHistory& history_;
  std::map<std::string, Value, std::less<>> values_;
  std::map<SessionId, InputNumber> guessers_;  // Whose unapplied commits have guesses.
  Instant trusted_from_ = Instant::min();
};

}  // namespace larch::server

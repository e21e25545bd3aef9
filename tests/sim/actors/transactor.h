#pragma once

#include "client/reads/read_set.h"
#include "sim/actors/caller.h"

namespace larch::sim {

// Runs the tries of one transaction on a Caller, as the client library would. The History checks that every
// answer of the try that commits is true at the commit's own place in the log.
class Transactor {
 public:
  explicit Transactor(Caller& caller) : caller_(caller) {}

  void read(const Read& read, const Callback& done);
  // Whether anybody has written what the try read first, as the M library asks.
  void ask_if_unwritten(const Callback& done);
  // With `in_parts`, each update travels as a part of its own.
  void commit(Commit commit, const Callback& done, bool in_parts = false);
  // Begins the next try with its claim.
  void claim(Duration took, const Callback& done);
  // Begins it without one.
  void forget();
  bool saw_uncommitted() const { return reads_.saw_uncommitted(); }

 private:
  Caller& caller_;
  client::ReadSet reads_;
  std::vector<Observation> observed_;
  std::vector<Update> last_updates_;
  std::optional<History::Start> start_;
};

}  // namespace larch::sim

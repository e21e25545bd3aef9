#pragma once

#include <map>
#include <optional>

#include "tree/operations.h"

namespace larch::client {

// What a deferred scope's barrier has to report: its writes that were awaited, not accepted, and failed.
// Calls are named by their serials.
class MissedWrites {
 public:
  void on_failed(uint64_t serial, const Result& failure);
  // The program has taken the failure from the call, and may have made the write again.
  void on_heard(uint64_t serial);
  // A barrier for the calls up to that one has ended as `outcome_unknown`. The next one tells how they ended,
  // even of a failure that was taken, unless the program goes on to new work first. `whole` is the record for
  // all the session's scopes.
  void on_barrier_given_up(uint64_t through, MissedWrites& whole);
  void on_new_write();

  // The first failure up to that call. None of them is reported again.
  std::optional<Result> report(uint64_t through, MissedWrites& whole);

 private:
  struct Missed {
    Result failure;
    bool taken = false;
    bool heard = false;  // It was taken, and no barrier that gave up has put that in doubt.
  };

  std::map<uint64_t, Missed> missed_;
  uint64_t given_up_through_ = 0;
  uint64_t left_through_ = 0;  // Of work that the program has gone on from.
};

}  // namespace larch::client

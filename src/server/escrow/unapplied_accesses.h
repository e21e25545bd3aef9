#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "server/escrow/access.h"
#include "server/transactions/latest_writes.h"
#include "wire/session_messages.h"

namespace larch::server {

// What the inputs that a leader has logged, and not yet applied, write and lock. A request gets its Receipt
// only when all that conflict with it have applied, since the next leader might lose those, or replay them
// after it.
class UnappliedAccesses {
 public:
  struct Conflicts {
    InputNumber awaited;  // The last earlier input that must apply first, if there is one.
    // With another session's call that a keeper may still hold, so it may well refuse this one.
    bool is_contested = false;
  };

  UnappliedAccesses(LatestWrites& writes, Term term);

  // Inputs' numbers must rise. Their writes are in LatestWrites already.
  Conflicts add(InputNumber input, const wire::Request& request, bool wants_receipt);
  // For an input that all later ones must wait for, as its accesses are not known here.
  void add_barrier(InputNumber input) { barrier_ = input; }
  void on_applied(InputNumber applied);
  InputNumber forgotten() const { return forgotten_; }  // Keepers have most likely applied it too.
  uint64_t looks() const { return looks_; }             // At earlier calls, so that tests can bound the work.

 private:
  struct Call {
    InputNumber input;
    SessionId session;
    InputNumber applied_before;
    bool may_wait = false;  // For a lock.
  };

  struct Latest {
    InputNumber input;
    RequestNumber highest;  // Of all its session's.
  };

  void find_conflicts(InputNumber input, SessionId session, const Access& access, Conflicts& found);
  bool may_wait(InputNumber input) const;

  LatestWrites& writes_;
  const Term term_;
  InputNumber applied_;
  InputNumber forgotten_;
  InputNumber barrier_;
  std::deque<Call> calls_;
  absl::flat_hash_map<SessionId, Latest> latest_;  // Of those.
  WriteWindow merged_;                             // Where a merge may have a kill or a group refused.
  WriteWindow shared_locks_;
  WriteWindow exclusive_locks_;
  uint64_t looks_ = 0;
};

}  // namespace larch::server

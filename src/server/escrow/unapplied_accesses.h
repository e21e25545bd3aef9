#pragma once

#include <deque>

#include "server/coherence/recent_writes.h"
#include "server/escrow/access.h"
#include "wire/session_messages.h"

namespace larch::server {

// What the inputs that a leader has logged, and not yet applied, write and lock. A request gets its Receipt
// only when all that conflict with it have applied, since the next leader might lose those, or replay them
// after it.
class UnappliedAccesses {
 public:
  // Returns the last earlier input that must apply first, if there is one. Inputs' numbers must rise.
  InputNumber add(InputNumber input, const wire::Request& request, bool wants_receipt);
  // For an input that all later ones must wait for, as its accesses are not known here.
  void add_barrier(InputNumber input) { barrier_ = input; }
  void forget_through(InputNumber applied);

 private:
  struct Call {
    InputNumber input;
    SessionId session;
    RequestNumber number;
  };

  InputNumber last_in_the_way(const wire::Request& request, const Access& access) const;
  RecentWrites& index_of(Access::Kind kind);

  InputNumber applied_;
  InputNumber barrier_;
  std::deque<Call> calls_;
  RecentWrites writes_;
  RecentWrites shared_locks_;
  RecentWrites exclusive_locks_;
};

}  // namespace larch::server

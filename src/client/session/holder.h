#pragma once

#include <cstdint>

#include "base/id.h"

namespace larch::client {

// Names a thread or a task among those that share a session. None stands for the library itself.
using HolderId = Id<struct HolderTag>;

struct Holder {
  HolderId id;
  // It makes the call itself, and so may wait for another holder. Not if that would stop the other, or if
  // the call is only made for it, and has no place among its own.
  bool is_caller = true;
  // The call is a scope's, such as a ScopedLock's. No other holder frees that count, and the scope's end
  // frees no other holder's.
  bool is_scope = false;
  // The caller sees nothing between making the call and its end, so no other call can count on coming behind.
  bool is_blocked = false;
};

// For whom this thread's calls are made: itself, unless it acts for another.
Holder current_holder();
// From now on this thread acts for the program's task of that number, or with zero for itself.
void act_for_task(uint64_t task);

// The current holder, for a call of one of its scopes.
inline Holder current_scope() { return {current_holder().id, current_holder().is_caller, true}; }

class ActingFor {
 public:
  explicit ActingFor(Holder holder);
  ~ActingFor();
  ActingFor(const ActingFor&) = delete;
  ActingFor& operator=(const ActingFor&) = delete;

 private:
  Holder before_;
};

}  // namespace larch::client

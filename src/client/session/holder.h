#pragma once

#include <cstdint>

#include "base/id.h"

namespace larch::client {

// Names a thread or a task among those that share a session. None stands for the library itself.
using HolderId = Id<struct HolderTag>;

struct Holder {
  HolderId id;
  bool may_wait = true;  // For another holder. Not if that would stop the other, or let a call pass its lock.
};

// For whom this thread's calls are made: itself, unless it acts for another.
Holder current_holder();
// From now on this thread acts for the program's task of that number, or with zero for itself.
void act_for_task(uint64_t task);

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

#include "client/session/call.h"

#include <algorithm>

#include "base/overloaded.h"

namespace larch::client {

std::vector<Lock> QueuedCall::locks_taken() const {
  if (const auto* lock = command<Lock>()) return {*lock};
  const auto* commit = command<Commit>();
  if (commit == nullptr) return {};
  std::vector<Lock> taken;
  const auto undo = [&](const Key& name, LockMode mode) {
    for (Lock& lock : taken) {
      const auto found = std::ranges::find(lock.names, name);
      if (lock.mode != mode || found == lock.names.end()) continue;
      lock.names.erase(found);
      return;
    }
  };
  for (const LockStep& step : settled ? lock_steps : commit->locks) {
    std::visit(
        Overloaded{[&](const Lock& lock) { taken.push_back(lock); },
                   [&](const Unlock& unlock) {
                     for (const Key& name : unlock.names) undo(name, unlock.mode);
                   },
                   [](const BriefLock& /*brief*/) {}, [&](const UnlockAll& /*all*/) { taken.clear(); }},
        step);
  }
  std::erase_if(taken, [](const Lock& lock) { return lock.names.empty(); });
  return taken;
}

}  // namespace larch::client

#include "wire/turns.h"

#include <algorithm>

namespace larch::wire {
namespace {

bool frees(const Unlock& unlock, const std::string& name) {
  return unlock.mode == LockMode::exclusive &&
         std::ranges::find(unlock.names, name, &Key::bytes) != unlock.names.end();
}

}  // namespace

const Key* name_of_turn(const Command& command) {
  const auto* lock = std::get_if<Lock>(&command);
  if (lock == nullptr || lock->mode != LockMode::exclusive || lock->is_berth.value || lock->names.empty())
    return nullptr;
  return lock->names.front().bytes.size() <= kMaxKeyBytes ? &lock->names.front() : nullptr;
}

bool ends_turn(const Command& command, const std::string& name) {
  if (const auto* unlock = std::get_if<Unlock>(&command)) return frees(*unlock, name);
  if (const auto* batch = std::get_if<Batch>(&command)) {
    return batch->unlock_all ||
           std::ranges::any_of(batch->unlocks, [&](const Unlock& unlock) { return frees(unlock, name); });
  }
  if (const auto* commit = std::get_if<Commit>(&command)) {
    return std::ranges::any_of(commit->locks, [&](const LockStep& step) {
      const auto* unlock = std::get_if<Unlock>(&step);
      return unlock != nullptr ? frees(*unlock, name) : std::holds_alternative<UnlockAll>(step);
    });
  }
  return frees_locks(command);
}

}  // namespace larch::wire

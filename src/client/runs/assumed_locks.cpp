#include "client/runs/assumed_locks.h"

#include <algorithm>
#include <utility>

namespace larch::client {

// The session may add as many again, for covered locks that lose their cover.
bool AssumedLocks::has_room_for(const std::vector<Key>& names) const {
  try {
    std::ranges::for_each(names, check_lock_name);
  } catch (const Error&) {
    return false;
  }
  return !names.empty() && steps_.size() + names.size() < kMaxLockNames;
}

bool AssumedLocks::lock(const Lock& lock) {
  if (!has_room_for(lock.names) || (lock.timeout && *lock.timeout < 0ms)) return false;
  for (const Key& name : lock.names) steps_.push_back({Kind::kept, lock.mode, name});
  return true;
}

bool AssumedLocks::unlock(const Unlock& unlock) {
  if (!has_room_for(unlock.names)) return false;
  for (const Key& name : unlock.names) {
    Step step{Kind::kept, unlock.mode, name};
    const auto taken = std::find(steps_.rbegin(), steps_.rend(), step);
    if (taken == steps_.rend()) {
      if (!has_freed_all_) steps_.push_back({Kind::unlock, unlock.mode, name});
      continue;
    }
    // After an unlock, the same test may come out otherwise.
    taken->kind = step.kind = Kind::brief;
    const auto earlier = std::find_if(std::next(taken), steps_.rend(), [&](const Step& each) {
      return each.kind >= Kind::unlock || each == step;
    });
    if (earlier != steps_.rend() && *earlier == step) steps_.erase(std::next(taken).base());
  }
  return true;
}

void AssumedLocks::unlock_all() {
  for (Step& step : steps_) {
    if (step.kind == Kind::kept) step.kind = Kind::brief;
  }
  if (!std::exchange(has_freed_all_, true)) steps_.push_back({Kind::unlock_all});
}

bool AssumedLocks::keeps_any() const {
  return std::ranges::find(steps_, Kind::kept, &Step::kind) != steps_.end();
}

bool AssumedLocks::frees_any() const {
  return std::ranges::find(steps_, Kind::unlock, &Step::kind) != steps_.end();
}

bool AssumedLocks::keeps(const Key& name) const {
  return std::ranges::any_of(steps_,
                             [&](const Step& step) { return step.kind == Kind::kept && step.name == name; });
}

bool AssumedLocks::keeps_near(const Key& name) const {
  return std::ranges::any_of(
      steps_, [&](const Step& step) { return step.kind == Kind::kept && overlap(step.name, name); });
}

bool AssumedLocks::frees_earlier(const Key& name) const {
  return std::ranges::any_of(
      steps_, [&](const Step& step) { return step.kind >= Kind::unlock && overlap(step.name, name); });
}

bool AssumedLocks::is_one_lock_above(std::string_view key) const {
  if (steps_.size() != 1 || steps_.front().kind != Kind::kept) return false;
  const std::string& name = steps_.front().name.bytes;
  return key.size() > name.size() && key.starts_with(name);
}

std::optional<Command> AssumedLocks::as_one_unlock() const {
  if (steps_.size() != 1 || steps_.front().kind < Kind::unlock) return std::nullopt;
  const auto& [kind, mode, name] = steps_.front();
  return kind == Kind::unlock ? Command(Unlock{{name}, mode}) : Command(UnlockAll{});
}

std::vector<LockStep> AssumedLocks::steps() const {
  std::vector<LockStep> all;
  for (const auto& [kind, mode, name] : steps_) {
    if (kind == Kind::kept) all.emplace_back(Lock{{name}, mode});
    if (kind == Kind::brief) all.emplace_back(BriefLock{{{name}, mode}});
    if (kind == Kind::unlock) all.emplace_back(Unlock{{name}, mode});
    if (kind == Kind::unlock_all) all.emplace_back(UnlockAll{});
  }
  return all;
}

}  // namespace larch::client

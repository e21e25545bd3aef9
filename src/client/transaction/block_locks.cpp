#include "client/transaction/block_locks.h"

#include <algorithm>
#include <utility>

namespace larch::client {

bool BlockLocks::may_take(const Lock& lock) const {
  return std::ranges::none_of(lock.names, [&](const Key& name) {
    const auto balance = balance_.find({lock.mode, name});
    return balance != balance_.end() && balance->second < 0;
  });
}

void BlockLocks::on_granted(const Lock& lock) {
  for (const Key& name : lock.names) ++balance_[taken_.emplace_back(Hold{lock.mode, name}).value()];
}

void BlockLocks::unlock(const Unlock& unlock) {
  for (const Key& name : unlock.names) --balance_[unlocked_.emplace_back(unlock.mode, name)];
}

void BlockLocks::give_back(const Unlock& unlock) {
  for (const Key& name : unlock.names) {
    const Hold hold{unlock.mode, name};
    if (int64_t& balance = balance_[hold]; balance > 0) {
      --balance;
      std::find(taken_.rbegin(), taken_.rend(), hold)->reset();
    } else if (int64_t& undone = undone_[hold]; undone > 0) {
      --undone;
      continue;
    }
    ++given_back_[hold];
  }
}

std::vector<Unlock> BlockLocks::undo(Mark mark) {
  for (; unlocked_.size() > mark.unlocked; unlocked_.pop_back()) ++balance_[unlocked_.back()];
  Counts due;
  for (; taken_.size() > mark.taken; taken_.pop_back()) {
    if (const std::optional<Hold>& hold = taken_.back()) {
      --balance_[*hold];
      ++undone_[*hold];
      ++due[*hold];
    }
  }
  return unlocks_of(due);
}

std::vector<Unlock> BlockLocks::take_certain() {
  Counts due = std::exchange(given_back_, {});
  for (const std::optional<Hold>& hold : std::exchange(taken_, {})) {
    if (hold) ++due[*hold];
  }
  unlocked_.clear();
  for (const auto& [hold, balance] : balance_) {
    if (balance > 0) due[hold] -= balance;
    taken_.insert(taken_.end(), static_cast<size_t>(std::max<int64_t>(balance, 0)), hold);
    unlocked_.insert(unlocked_.end(), static_cast<size_t>(std::max<int64_t>(-balance, 0)), hold);
  }
  return unlocks_of(due);
}

std::vector<Unlock> BlockLocks::take_committed() {
  Counts due;
  for (const Hold& hold : std::exchange(unlocked_, {})) {
    ++due[hold];
    ++balance_[hold];
  }
  return unlocks_of(due);
}

std::vector<Unlock> BlockLocks::unlocks_of(const Counts& counts) {
  std::vector<Unlock> unlocks;
  for (const auto& [hold, count] : counts) {
    for (int64_t i = 0; i < count; ++i) {
      if (unlocks.empty() || unlocks.back().mode != hold.first ||
          unlocks.back().names.size() == kMaxLockNames)
        unlocks.push_back({.mode = hold.first});
      unlocks.back().names.push_back(hold.second);
    }
  }
  return unlocks;
}

}  // namespace larch::client

#include "client/transaction/block_locks.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/planted.h"

namespace larch::client {

void BlockLocks::on_granted(const Lock& lock, const Result& grant, uint64_t call, AsyncSession& session) {
  for (const Key& name : lock.names) {
    const Hold& hold = taken_.emplace_back(Taken{{lock.mode, name}, call}).hold;
    if (!unsent_.contains(hold)) continue;
    const auto granted = static_cast<size_t>(std::ranges::count(lock.names, name));
    forget_unlocks_beyond(std::max(session.count_of(name, lock.mode), granted) - granted, hold);
  }
  if (grant.flag && lock.mode == LockMode::exclusive)
    session.restore_at_close(
        warnings_.emplace_back(std::make_shared<RestoreWarning>(RestoreWarning{lock.names})));
}

// An unlock of what wasn't held would free a later grant.
void BlockLocks::forget_unlocks_beyond(size_t count, const Hold& hold) {
  size_t& unsent = unsent_[hold];
  for (auto latest = unlocked_.rbegin(); latest != unlocked_.rend() && unsent > count; ++latest) {
    if (*latest != hold) continue;
    latest->reset();
    --unsent;
  }
  for (; unsent > count && given_back_[hold] > 0; --unsent) --given_back_[hold];
}

void BlockLocks::keep_to_end(const Unlock& last_grant) {
  taken_.resize(taken_.size() - last_grant.names.size());
  for (const Key& name : last_grant.names) {
    ++given_back_[{last_grant.mode, name}];
    ++unsent_[{last_grant.mode, name}];
  }
}

void BlockLocks::unlock(const Unlock& unlock) {
  for (const Key& name : unlock.names) ++unsent_[unlocked_.emplace_back(Hold{unlock.mode, name}).value()];
}

void BlockLocks::give_back(const Unlock& unlock, uint64_t call) {
  for (const Key& name : unlock.names) {
    const Hold hold{unlock.mode, name};
    const auto grant = std::find_if(taken_.rbegin(), taken_.rend(), [&](const Taken& taken) {
      return taken.stands && (call == 0 || taken.call == call) && taken.hold == hold;
    });
    if (grant != taken_.rend()) {
      grant->stands = false;
    } else if (size_t& undone = undone_[hold]; undone > 0) {
      --undone;
      continue;
    }
    if (std::cmp_less_equal(taken_.rend() - grant, kept_)) ++given_back_[hold];
    ++unsent_[hold];
  }
}

std::vector<Command> BlockLocks::undo(Mark mark) {
  return unlocks_of(undo_calls(mark), take_warnings(mark.warnings));
}

BlockLocks::Counts BlockLocks::undo_calls(Mark mark) {
  for (; unlocked_.size() > mark.unlocked; unlocked_.pop_back()) {
    if (const std::optional<Hold>& hold = unlocked_.back()) --unsent_[*hold];
  }
  Counts due;
  for (; taken_.size() > mark.taken; taken_.pop_back()) {
    const Taken& taken = taken_.back();
    taken.stands ? ++undone_[taken.hold] : --unsent_[taken.hold];
    ++due[taken.hold];
  }
  return due;
}

std::vector<Command> BlockLocks::take_warnings(size_t from) {
  std::vector<Command> commands;
  for (; warnings_.size() > from; warnings_.pop_back()) commands.emplace_back(*warnings_.back());
  return commands;
}

std::vector<Command> BlockLocks::end_try(Outcome outcome) {
  Counts due;
  if (outcome == Outcome::undone) {
    due = undo_calls({.taken = kept_});
  } else if (outcome == Outcome::committed) {
    due = unlocked();
    warnings_.clear();
  } else {  // Only what is free either way.
    Counts taken = standing();
    for (const auto& [hold, count] : unlocked()) due[hold] = std::min(count, taken[hold]);
  }
  for (const auto& [hold, count] : given_back()) due[hold] += count;
  kept_ = taken_.size();
  unlocked_.clear();
  given_back_.clear();
  unsent_.clear();
  return unlocks_of(due, take_warnings(0));
}

std::optional<std::vector<Command>> BlockLocks::foresee_end() const {
  if (planted(Bug::unlock_in_failed_try)) return BlockLocks(*this).end_try(Outcome::committed);
  if (!warnings_.empty() || standing() != unlocked()) return std::nullopt;
  return BlockLocks(*this).end_try(Outcome::unknown);
}

BlockLocks::Counts BlockLocks::standing() const {
  Counts counts;
  for (const Taken& taken : std::span(taken_).subspan(kept_)) {
    if (taken.stands) ++counts[taken.hold];
  }
  return counts;
}

BlockLocks::Counts BlockLocks::unlocked() const {
  Counts counts;
  for (const std::optional<Hold>& hold : unlocked_) {
    if (hold) ++counts[*hold];
  }
  return counts;
}

BlockLocks::Counts BlockLocks::given_back() const {
  Counts counts = given_back_;
  for (const Taken& taken : std::span(taken_).subspan(kept_)) {
    if (!taken.stands) ++counts[taken.hold];
  }
  return counts;
}

std::vector<Command> BlockLocks::unlocks_of(const Counts& counts, std::vector<Command> first) {
  Unlock* last = nullptr;
  for (const auto& [hold, count] : counts) {
    for (size_t i = 0; i < count; ++i) {
      if (last == nullptr || last->mode != hold.first || last->names.size() == kMaxLockNames)
        last = &std::get<Unlock>(first.emplace_back(Unlock{.mode = hold.first}));
      last->names.push_back(hold.second);
    }
  }
  return first;
}

}  // namespace larch::client

#include "client/transaction/block_locks.h"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "base/planted.h"

namespace larch::client {

void BlockLocks::on_granted(const Lock& lock, const Result& grant, uint64_t call, Holder holder,
                            AsyncSession& session) {
  for (const Key& key : lock.names) {
    const Name& name =
        taken_.emplace_back(Taken{{{lock.mode, key}, holder.id, holder.is_scope}, call}).hold.name;
    if (!unsent_.contains(name)) continue;
    const auto granted = static_cast<size_t>(std::ranges::count(lock.names, key));
    forget_unlocks_beyond(std::max(session.count_of(key, lock.mode), granted) - granted, name);
  }
  if (grant.flag && lock.mode == LockMode::exclusive)
    session.restore_at_close(
        warnings_.emplace_back(std::make_shared<RestoreWarning>(RestoreWarning{lock.names})));
}

// An unlock of what wasn't held would free a later grant.
void BlockLocks::forget_unlocks_beyond(size_t count, const Name& name) {
  size_t& unsent = unsent_[name];
  for (auto latest = unlocked_.rbegin(); latest != unlocked_.rend() && unsent > count; ++latest) {
    if (!*latest || (*latest)->name != name) continue;
    latest->reset();
    --unsent;
  }
  for (auto at = given_back_.lower_bound({name}); at != given_back_.end() && at->first.name == name; ++at) {
    for (; unsent > count && at->second > 0; --unsent) --at->second;
  }
}

void BlockLocks::keep_to_end(const Unlock& last_grant) {
  for (size_t left = last_grant.names.size(); left > 0; --left, taken_.pop_back()) {
    ++given_back_[taken_.back().hold];
    ++unsent_[taken_.back().hold.name];
  }
}

void BlockLocks::unlock(const Unlock& unlock, Holder holder) {
  for (const Key& key : unlock.names) {
    unlocked_.emplace_back(Hold{{unlock.mode, key}, holder.id});
    ++unsent_[{unlock.mode, key}];
  }
}

void BlockLocks::give_back(const Unlock& unlock, uint64_t call, Holder holder) {
  for (const Key& key : unlock.names) {
    Hold hold{{unlock.mode, key}, holder.id, holder.is_scope};
    const auto grant = std::find_if(taken_.rbegin(), taken_.rend(), [&](const Taken& taken) {
      return taken.stands && (call == 0 || taken.call == call) && taken.hold.name == hold.name;
    });
    if (grant != taken_.rend()) {
      grant->stands = false;
      hold = grant->hold;
    } else if (size_t& undone = undone_[hold.name]; undone > 0) {
      --undone;
      continue;
    }
    if (std::cmp_less_equal(taken_.rend() - grant, kept_)) ++given_back_[hold];
    ++unsent_[hold.name];
  }
}

std::vector<BlockLocks::Step> BlockLocks::undo(Mark mark) {
  return unlocks_of(undo_calls(mark), take_warnings(mark.warnings));
}

BlockLocks::Counts BlockLocks::undo_calls(Mark mark) {
  for (; unlocked_.size() > mark.unlocked; unlocked_.pop_back()) {
    if (const std::optional<Hold>& hold = unlocked_.back()) --unsent_[hold->name];
  }
  Counts due;
  for (; taken_.size() > mark.taken; taken_.pop_back()) {
    const Taken& taken = taken_.back();
    taken.stands ? ++undone_[taken.hold.name] : --unsent_[taken.hold.name];
    ++due[taken.hold];
  }
  return due;
}

std::vector<BlockLocks::Step> BlockLocks::take_warnings(size_t from) {
  std::vector<BlockLocks::Step> commands;
  for (; warnings_.size() > from; warnings_.pop_back()) commands.push_back({*warnings_.back()});
  return commands;
}

std::vector<BlockLocks::Step> BlockLocks::end_try(Outcome outcome) {
  Counts due;
  if (outcome == Outcome::undone) {
    due = undo_calls({.taken = kept_});
  } else if (outcome == Outcome::committed) {
    due = unlocked();
    warnings_.clear();
  } else {  // Only what is free either way.
    Totals taken = totals_of(standing());
    for (const auto& [hold, count] : unlocked())
      taken[hold.name] -= due[hold] = std::min(count, taken[hold.name]);
  }
  for (const auto& [hold, count] : given_back()) due[hold] += count;
  kept_ = taken_.size();
  unlocked_.clear();
  given_back_.clear();
  unsent_.clear();
  return unlocks_of(due, take_warnings(0));
}

std::optional<std::vector<BlockLocks::Step>> BlockLocks::foresee_end() const {
  if (planted(Bug::unlock_in_failed_try)) return BlockLocks(*this).end_try(Outcome::committed);
  if (!warnings_.empty() || standing() != unlocked()) return std::nullopt;
  return BlockLocks(*this).end_try(Outcome::unknown);
}

BlockLocks::Totals BlockLocks::totals_of(const Counts& counts) {
  Totals totals;
  for (const auto& [hold, count] : counts) totals[hold.name] += count;
  return totals;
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

std::vector<BlockLocks::Step> BlockLocks::unlocks_of(const Counts& counts,
                                                     std::vector<BlockLocks::Step> first) {
  std::map<std::tuple<LockMode, HolderId, bool>, size_t> open;  // The step that takes more such names.
  for (const auto& [hold, count] : counts) {
    const auto& [mode, key] = hold.name;
    for (size_t i = 0; i < count; ++i) {
      const auto [step, is_new] = open.try_emplace({mode, hold.holder, hold.is_scope}, first.size());
      if (is_new) first.push_back({Unlock{.mode = mode}, {hold.holder, /*is_caller=*/false, hold.is_scope}});
      std::vector<Key>& names = std::get<Unlock>(first[step->second].command).names;
      names.push_back(key);
      if (names.size() == kMaxLockNames) open.erase(step);
    }
  }
  return first;
}

}  // namespace larch::client

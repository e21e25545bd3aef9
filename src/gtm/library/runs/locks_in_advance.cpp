#include "gtm/library/runs/locks_in_advance.h"

#include <algorithm>

#include "base/check.h"

namespace larch::gtm {
namespace {

constexpr int kMostChances = 8;
// If it passes, the program's own LOCK still waits for its whole timeout. So it is only a part of that.
constexpr int kPartOfTimeout = 4;
constexpr Duration kLongestWait = 5s;

}  // namespace

bool LocksInAdvance::want(const std::vector<Key>& names, Duration timeout,
                          const std::vector<Key>& only_tried) {
  only_tried_ = only_tried;
  wanted_.insert(names.begin(), names.end());
  patience_ = std::min(timeout / kPartOfTimeout, chances_ == 0 ? kLongestWait : patience_);
  return patience_ > 0s && ++chances_ <= kMostChances && wanted_.size() <= kMaxLockNames;
}

void LocksInAdvance::forget_wants() {
  wanted_.clear();
  chances_ = 0;
}

bool LocksInAdvance::take(Duration time_limit) {
  LARCH_CHECK(held_.empty());
  if (wanted_.empty()) return true;
  if (time_limit > 0s) patience_ = std::min(patience_, time_limit / kPartOfTimeout);
  LockWait wait = LockWait::until(BootClock::now() + patience_);
  wait.must_yield = [this] { return process_.interpreter().event() != 0; };
  if (!only_tried_.empty()) {
    Command test =
        Commit{.locks = {BriefLock{{only_tried_}}}, .keeps_turn = {true}, .leaves_warnings = {true}};
    const std::optional<Result> free = process_.exchange({std::move(test)}, wait.must_yield);
    if (!free || !free->ok()) return false;
  }
  if (!process_.lock({{wanted_.begin(), wanted_.end()}}, wait).ok()) return false;
  process_.pass_on_warning();
  held_ = wanted_;
  return true;
}

std::vector<Key> LocksInAdvance::all_but(const std::set<Key>& kept) const {
  std::vector<Key> rest;
  std::ranges::set_difference(held_, kept, std::back_inserter(rest));
  return rest;
}

void LocksInAdvance::give_back() {
  process_.give_back(all_but({}));
  held_.clear();
}

}  // namespace larch::gtm

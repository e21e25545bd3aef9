#include "state/abandoned_locks.h"

#include <algorithm>

namespace larch::state {

AbandonedLocks::AbandonedLocks(const Options& options, Ledger& ledger, const Rows& rows)
    : options_(options), ledger_(ledger) {
  rows.for_each<Name, Mark>(Table::abandoned_locks, [this](const Name& name, Mark mark) {
    marks_[name.mode][name.bytes] = mark;
    by_sequence_[mark.sequence] = name;
  });
}

void AbandonedLocks::add(LockMode mode, const std::string& name) { mark_subtree({mode, name}, true); }

bool AbandonedLocks::any_against(LockMode mode, const std::string& name) const {
  const auto modes = modes_against(mode);
  return std::any_of(modes.begin(), modes.end(), [&](LockMode held) {
    return is_abandoned(held, name) ||
           any_below(marks_[held], name,
                     [](const auto& /*name*/, const Mark& mark) { return mark.abandoned; });
  });
}

void AbandonedLocks::take_over(const std::string& name) {
  if (by_sequence_.empty()) return;
  for (const LockMode mode : kLockModes) mark_subtree({mode, name}, false);
}

bool AbandonedLocks::is_abandoned(LockMode mode, const std::string& name) const {
  bool abandoned = false;
  any_above(marks_[mode], name, [&](const std::string& /*name*/, const Mark& nearer) {
    abandoned = nearer.abandoned;
    return false;
  });
  return abandoned;
}

void AbandonedLocks::mark_subtree(const Name& name, bool abandoned) {
  auto& marks = marks_[name.mode];
  for (auto at = marks.lower_bound(name.bytes); at != marks.end() && at->first.starts_with(name.bytes);) {
    erase((at++)->second.sequence);
  }
  if (!abandoned && !is_abandoned(name.mode, name.bytes)) return;
  const Mark mark{by_sequence_.empty() ? 0 : by_sequence_.rbegin()->first + 1, abandoned};
  marks[name.bytes] = mark;
  by_sequence_[mark.sequence] = name;
  ledger_.insert(Table::abandoned_locks, name, mark);
  if (by_sequence_.size() > options_.max_abandoned_locks) erase(by_sequence_.begin()->first);
}

void AbandonedLocks::erase(uint64_t sequence) {
  const Name name = std::move(by_sequence_.extract(sequence).mapped());
  marks_[name.mode].erase(name.bytes);
  ledger_.erase(Table::abandoned_locks, name);
}

}  // namespace larch::state

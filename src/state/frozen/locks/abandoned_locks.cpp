#include "state/frozen/locks/abandoned_locks.h"

#include <algorithm>

#include "state/entry.h"

namespace larch::state::old {
namespace {

constexpr uint64_t kLongSearch = 32;

}  // namespace

AbandonedLocks::AbandonedLocks(const Options& options, Ledger& ledger, const Rows& rows,
                               ExpiredHolds& unmarked)
    : options_(options), ledger_(ledger), unmarked_(unmarked) {
  rows.for_each<Name, Mark>(Table::marks, [this](const Name& name, Mark mark) { remember(name, mark); });
  rows.for_each<SessionId, std::vector<Key>>(
      Table::warned_grants,
      [this](SessionId session, std::vector<Key> names) { warned_[session] = std::move(names); });
}

void AbandonedLocks::add(LockMode mode, const std::string& name) { mark_subtree({mode, name}, true); }

bool AbandonedLocks::any_against(LockMode mode, const std::string& name) const {
  const auto modes = modes_against(mode);
  return std::any_of(modes.begin(), modes.end(), [&](LockMode held) {
    return is_any_abandoned(held, name) || unmarked_.owes_overlapping(held, name);
  });
}

bool AbandonedLocks::on_grant(SessionId session, LockMode mode, const std::vector<Key>& names) {
  if (by_sequence_.empty() && unmarked_.empty()) return false;
  const Key* cover = nullptr;
  const bool warns = std::ranges::any_of(names, [&](const Key& name) {
    if (cover != nullptr && cover->contains(name)) return false;
    cover = &name;
    return any_against(mode, name.bytes);
  });
  if (mode == LockMode::shared) return warns;
  if (warns && ledger_.format() >= kFormat4) {
    ledger_.insert(Table::warned_grants, session, warned_[session] = names);
  } else {
    take_over(names);
  }
  return warns;
}

void AbandonedLocks::settle(SessionId session) {
  const auto warned = warned_.find(session);
  if (warned == warned_.end()) return;
  take_over(warned->second);
  pass_on(session);
}

void AbandonedLocks::pass_on(SessionId session) {
  if (warned_.erase(session) > 0) ledger_.erase(Table::warned_grants, session);
}

bool AbandonedLocks::was_warned(SessionId session, const std::string& name) const {
  const auto warned = warned_.find(session);
  return warned != warned_.end() && std::ranges::binary_search(warned->second, name, {}, &Key::bytes);
}

void AbandonedLocks::hand_over(LockRows& rows) {
  for (const auto& [sequence, name] : by_sequence_) {
    rows.last_sequence = {sequence};
    rows.marks.push_back({{name.mode, name.bytes}, {{sequence}, marks_[name.mode].at(name.bytes).abandoned}});
  }
  while (!warned_.empty()) pass_on(warned_.begin()->first);
}

void AbandonedLocks::take_over(const std::vector<Key>& names) {
  for (const Key& name : names) {
    for (const LockMode mode : kLockModes) {
      speak_for_unmarked(mode, name.bytes);
      mark_subtree({mode, name.bytes}, false);
    }
  }
}

// Their own marks would come later, and overrule the one that takes this name over.
void AbandonedLocks::speak_for_unmarked(LockMode mode, const std::string& name) {
  if (!unmarked_.owes_overlapping(mode, name)) return;
  for (size_t end = name.find('\0'); end + 1 < name.size(); end = name.find('\0', end + 1)) {
    const std::string ancestor = name.substr(0, end + 1);
    if (!unmarked_.owes_at(mode, ancestor)) continue;
    add(mode, ancestor);
    return unmarked_.speak_for(mode, ancestor);
  }
  unmarked_.speak_for(mode, name);
}

const AbandonedLocks::Mark* AbandonedLocks::ruling_mark(LockMode mode, const std::string& name) const {
  const auto on_everything = marks_[mode].find("");
  const Mark* newest = on_everything == marks_[mode].end() ? nullptr : &on_everything->second;
  any_above(marks_[mode], name, [&](const std::string& /*name*/, const Mark& mark) {
    if (newest == nullptr || mark.sequence > newest->sequence) newest = &mark;
    return false;
  });
  return newest;
}

bool AbandonedLocks::is_any_abandoned(LockMode mode, const std::string& name) const {
  if (const auto known = answers_[mode].find(name); known != answers_[mode].end()) return known->second;
  // The marks that rule on the way down to the one in hand.
  std::vector<std::pair<std::string_view, uint64_t>> rulers;
  if (const Mark* above = ruling_mark(mode, name)) {
    if (above->abandoned) return true;
    rulers.emplace_back(name, above->sequence);
  }
  const uint64_t looks_before = looks_;
  const bool found = any_below(marks_[mode], name, [&](const std::string& below, const Mark& mark) {
    ++looks_;
    while (!rulers.empty() && !below.starts_with(rulers.back().first)) rulers.pop_back();
    if (!rulers.empty() && mark.sequence <= rulers.back().second) return false;
    rulers.emplace_back(below, mark.sequence);
    return mark.abandoned;
  });
  if (looks_ - looks_before >= kLongSearch) answers_[mode][name] = found;
  return found;
}

void AbandonedLocks::mark_subtree(const Name& name, bool abandoned) {
  auto& marks = marks_[name.mode];
  auto at = marks.lower_bound(name.bytes);
  const auto any_left = [&] { return at != marks.end() && at->first.starts_with(name.bytes); };
  const size_t most = ledger_.format() >= kFormat4 ? options_.marks_erased_at_once : marks.size();
  for (size_t erased = 0; erased < most && any_left(); ++erased) erase((at++)->second.sequence);
  if (!abandoned && !any_left()) {
    const Mark* above = ruling_mark(name.mode, name.bytes);
    if (above == nullptr || !above->abandoned) return;
  }
  insert(name, {by_sequence_.empty() ? 0 : by_sequence_.rbegin()->first + 1, abandoned});
  while (by_sequence_.size() > options_.max_abandoned_locks) make_room();
}

// The largest family pays, so a program that leaves very many names blurs only the warnings of its own
// global. The mark keeps its sequence as it moves up, and so overrules none of its family.
void AbandonedLocks::make_room() {
  if (ledger_.format() < kFormat5) return erase(by_sequence_.begin()->first);
  const Family family = families_by_size_.rbegin()->second;
  const uint64_t oldest = *families_.at(family).begin();
  const Name head{family.first, family.second};
  const Mark ruler = *ruling_mark(head.mode, by_sequence_.at(oldest).bytes);
  erase(oldest);
  if (ruler.sequence != oldest || !ruler.abandoned) return;
  if (const auto older = marks_[head.mode].find(head.bytes); older != marks_[head.mode].end())
    erase(older->second.sequence);
  insert(head, ruler);
}

AbandonedLocks::Family AbandonedLocks::family_of(const Name& name) {
  const size_t global = name.bytes.find('\0') + 1;
  return {name.mode, name.bytes.substr(0, global < name.bytes.size() ? global : 0)};
}

void AbandonedLocks::remember(const Name& name, Mark mark) {
  marks_[name.mode][name.bytes] = mark;
  answers_[name.mode].clear();
  by_sequence_[mark.sequence] = name;
  set_member(name, mark.sequence, true);
}

void AbandonedLocks::insert(const Name& name, Mark mark) {
  remember(name, mark);
  ledger_.insert(Table::marks, name, mark);
}

void AbandonedLocks::erase(uint64_t sequence) {
  const Name name = std::move(by_sequence_.extract(sequence).mapped());
  marks_[name.mode].erase(name.bytes);
  answers_[name.mode].clear();
  set_member(name, sequence, false);
  ledger_.erase(Table::marks, name);
}

void AbandonedLocks::set_member(const Name& name, uint64_t sequence, bool is_member) {
  if (name.bytes.empty()) return;
  const Family family = family_of(name);
  std::set<uint64_t>& members = families_[family];
  families_by_size_.erase({members.size(), family});
  if (is_member) {
    members.insert(sequence);
  } else {
    members.erase(sequence);
  }
  if (members.empty()) {
    families_.erase(family);
  } else {
    families_by_size_.emplace(members.size(), family);
  }
}

}  // namespace larch::state::old

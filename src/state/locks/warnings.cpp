#include "state/locks/warnings.h"

#include <algorithm>

#include "base/check.h"

namespace larch::state {

Warnings::Warnings(const Options& options, Ledger& ledger, const LockRows& rows)
    : options_(options), ledger_(ledger), last_sequence_(rows.last_sequence) {
  for (const auto& [name, mark] : rows.marks) remember(name, mark);
}

Sequence Warnings::next_sequence() {
  ledger_.put(Table::mark_counter, OnlyRow{}, ++last_sequence_);
  return last_sequence_;
}

void Warnings::leave(LockMode held, const std::string& name, Sequence sequence) {
  mark({held, name}, {sequence, true}, false);
}

void Warnings::clear(const std::string& name, Sequence sequence, bool more_to_come) {
  for (const LockMode held : kLockModes) mark({held, name}, {sequence, false}, more_to_come);
}

bool Warnings::any_against(LockMode mode, const std::string& name) const {
  return std::ranges::any_of(modes_against(mode),
                             [&](LockMode held) { return !marks_[held].empty() && warns(held, name); });
}

Sequence Warnings::ruling_sequence(LockMode held, const std::string& name) const {
  return ruling_mark(held, name).sequence;
}

Mark Warnings::ruling_mark(LockMode held, const std::string& name) const {
  const auto& marks = marks_[held];
  Mark latest = !marks.empty() && marks.begin()->first.empty() ? marks.begin()->second : Mark{};
  any_above(marks, name, [&](const std::string& /*name*/, Mark mark) {
    // The first mark of an older format has the sequence zero.
    if (mark.sequence >= latest.sequence) latest = mark;
    return false;
  });
  return latest;
}

bool Warnings::warns(LockMode held, const std::string& name) const {
  constexpr size_t kLongSearch = 32;
  if (const auto known = answers_[held].find(name); known != answers_[held].end()) return known->second;
  const Mark above = ruling_mark(held, name);
  if (above.warns) return true;
  std::vector<std::pair<std::string_view, Sequence>> rulers;  // On the way down to the mark in hand.
  size_t looks = 0;
  const bool found = any_below(marks_[held], name, [&](const std::string& marked, Mark mark) {
    ++looks;
    while (!rulers.empty() && !marked.starts_with(rulers.back().first)) rulers.pop_back();
    if (mark.sequence < (rulers.empty() ? above.sequence : rulers.back().second)) return false;
    rulers.emplace_back(marked, mark.sequence);
    return mark.warns;
  });
  if (looks >= kLongSearch) answers_[held][name] = found;
  return found;
}

void Warnings::mark(const NameInMode& name, Mark mark, bool more_to_come) {
  if (ruling_mark(name.mode, name.bytes).sequence >= mark.sequence) return;
  auto& marks = marks_[name.mode];
  auto at = marks.lower_bound(name.bytes);
  const auto any_left = [&] { return at != marks.end() && at->first.starts_with(name.bytes); };
  for (size_t looks = 0; looks < options_.marks_erased_at_once && any_left(); ++looks) {
    const auto& [marked, older] = *at++;
    if (older.sequence <= mark.sequence) erase({name.mode, marked});
  }
  if (!mark.warns && !more_to_come && !any_left() && !ruling_mark(name.mode, name.bytes).warns) return;
  remember(name, mark);
  ledger_.insert(Table::marks, name, mark);
  while (marks_.size() > options_.max_abandoned_locks) make_room();
}

// The largest family pays, so a program that leaves very many names blurs only the warnings of its own
// global. The mark keeps its sequence as it moves up, and so overrules none of its family.
void Warnings::make_room() {
  const Family head = families_by_size_.rbegin()->second;
  const NameInMode oldest{head.mode, families_.at(head).begin()->second};
  const Mark mark = marks_[head.mode].at(oldest.bytes);
  erase(oldest);
  const Mark ruler = ruling_mark(head.mode, oldest.bytes);
  if (!mark.warns || ruler.sequence > mark.sequence || (ruler.warns && ruler.sequence == mark.sequence))
    return;
  if (marks_[head.mode].contains(head.bytes)) erase(head);
  remember(head, mark);
  ledger_.insert(Table::marks, head, mark);
}

Warnings::Family Warnings::family_of(const NameInMode& name) {
  const size_t global = name.bytes.find('\0') + 1;
  return {name.mode, name.bytes.substr(0, global < name.bytes.size() ? global : 0)};
}

void Warnings::remember(const NameInMode& name, Mark mark) {
  marks_[name.mode][name.bytes] = mark;
  set_member(name, mark.sequence, true);
}

void Warnings::erase(const NameInMode& name) {
  LARCH_CHECK(marks_[name.mode].contains(name.bytes));
  set_member(name, marks_[name.mode].extract(name.bytes).mapped().sequence, false);
  ledger_.erase(Table::marks, name);
}

void Warnings::set_member(const NameInMode& name, Sequence sequence, bool is_member) {
  answers_[name.mode].clear();
  if (name.bytes.empty()) return;
  const Family family = family_of(name);
  auto& members = families_[family];
  families_by_size_.erase({members.size(), family});
  if (is_member) {
    members.emplace(sequence, name.bytes);
  } else {
    members.erase({sequence, name.bytes});
  }
  if (members.empty()) {
    families_.erase(family);
  } else {
    families_by_size_.emplace(members.size(), family);
  }
}

}  // namespace larch::state

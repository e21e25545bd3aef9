#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <set>
#include <string>
#include <utility>

#include "state/locks/lock_names.h"
#include "state/locks/lock_rows.h"

namespace larch::state {

// The names whose holder ended by expiry, so that later holders can be told to look for half-done work.
// Past a bound, old ones are remembered only by their global, so more is warned of but never less.
class Warnings {
 public:
  Warnings(const Options& options, Ledger& ledger, const LockRows& rows);

  // Marks may be made later than their sequence was taken, and in any order.
  Sequence next_sequence();
  void leave(LockMode held, const std::string& name, Sequence sequence);
  // `more_to_come`: earlier warnings are still to be left, which this must overrule too.
  void clear(const std::string& name, Sequence sequence, bool more_to_come);

  bool any_against(LockMode mode, const std::string& name) const;
  // A warning that is still to be left counts on this name only if its sequence is later.
  Sequence ruling_sequence(LockMode held, const std::string& name) const;

 private:
  // The marks of one mode below one global. Those on globals themselves are below the empty name.
  using Family = NameInMode;

  static Family family_of(const NameInMode& name);
  Mark ruling_mark(LockMode held, const std::string& name) const;
  bool warns(LockMode held, const std::string& name) const;
  void mark(const NameInMode& name, Mark mark, bool more_to_come);
  void make_room();
  void remember(const NameInMode& name, Mark mark);
  void erase(const NameInMode& name);
  void set_member(const NameInMode& name, Sequence sequence, bool is_member);

  const Options& options_;
  Ledger& ledger_;
  Sequence last_sequence_;
  ByModeAndName<Mark> marks_;
  // The answers of long searches since the marks last changed, for thousands of readers may ask the same.
  mutable ByModeAndName<bool> answers_;
  absl::btree_map<Family, std::set<std::pair<Sequence, std::string>>> families_;
  absl::btree_set<std::pair<size_t, Family>> families_by_size_;
};

}  // namespace larch::state

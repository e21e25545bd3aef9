#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "state/frozen/locks/expired_holds.h"
#include "state/ledger.h"
#include "state/locks/lock_names.h"
#include "state/locks/lock_rows.h"

namespace larch::state::old {

// The names whose last holder ended by expiry, so that the next holder can be told to look for half-done
// work. Past a bound, old ones are remembered only by their global, so more is warned of but never less.
class AbandonedLocks {
 public:
  AbandonedLocks(const Options& options, Ledger& ledger, const Rows& rows, ExpiredHolds& unmarked);

  void add(LockMode mode, const std::string& name);
  bool any_against(LockMode mode, const std::string& name) const;

  // Whether a grant of these names must warn. An exclusive one takes them over, so that later ones need not.
  // If it warns, that waits for settle(), since its caller may have given up.
  bool on_grant(SessionId session, LockMode mode, const std::vector<Key>& names);
  // The session's last grant was heard. Call it before its locks change.
  void settle(SessionId session);
  // It was not, so the next holder is warned too.
  void pass_on(SessionId session);
  // Whether its grant of that name warned, and has not been settled.
  bool was_warned(SessionId session, const std::string& name) const;
  void hand_over(LockRows& rows);

 private:
  struct Name {
    LockMode mode = LockMode::exclusive;
    std::string bytes;
    LARCH_FIELDS(mode, bytes)
  };
  // It speaks for its subtree, but for the parts that have newer marks.
  struct Mark {
    uint64_t sequence = 0;
    bool abandoned = false;
    LARCH_FIELDS(sequence, abandoned)
  };
  // The marks of one mode below one global. Those on globals themselves are below the empty name.
  using Family = std::pair<LockMode, std::string>;

  static Family family_of(const Name& name);
  const Mark* ruling_mark(LockMode mode, const std::string& name) const;
  bool is_any_abandoned(LockMode mode, const std::string& name) const;
  void take_over(const std::vector<Key>& names);
  void speak_for_unmarked(LockMode mode, const std::string& name);
  void mark_subtree(const Name& name, bool abandoned);
  void make_room();
  void remember(const Name& name, Mark mark);
  void insert(const Name& name, Mark mark);
  void erase(uint64_t sequence);
  void set_member(const Name& name, uint64_t sequence, bool is_member);

  const Options& options_;
  Ledger& ledger_;
  ExpiredHolds& unmarked_;
  ByModeAndName<Mark> marks_;
  // The answers of long searches since the marks last changed, for thousands of readers may ask the same.
  mutable ByModeAndName<bool> answers_;
  mutable uint64_t looks_ = 0;
  std::map<uint64_t, Name> by_sequence_;
  std::map<Family, std::set<uint64_t>> families_;  // The sequences of each.
  std::set<std::pair<size_t, Family>> families_by_size_;
  std::map<SessionId, std::vector<Key>> warned_;
};

}  // namespace larch::state::old

#pragma once

#include <map>
#include <string>

#include "state/ledger.h"
#include "state/lock_names.h"

namespace larch::state {

// The names whose last holder ended by expiry, so that the next holder can be told to look for half-done
// work. Past a bound the oldest are forgotten.
class AbandonedLocks {
 public:
  AbandonedLocks(const Options& options, Ledger& ledger, const Rows& rows);

  void add(LockMode mode, const std::string& name);
  bool any_against(LockMode mode, const std::string& name) const;
  // The name has a new exclusive holder.
  void take_over(const std::string& name);

 private:
  struct Name {
    LockMode mode = LockMode::exclusive;
    std::string bytes;
    LARCH_FIELDS(mode, bytes)
  };
  // It speaks for its subtree, but for the parts that have marks of their own.
  struct Mark {
    uint64_t sequence = 0;
    bool abandoned = false;
    LARCH_FIELDS(sequence, abandoned)
  };

  bool is_abandoned(LockMode mode, const std::string& name) const;
  void mark_subtree(const Name& name, bool abandoned);
  void erase(uint64_t sequence);

  const Options& options_;
  Ledger& ledger_;
  ByModeAndName<Mark> marks_;
  std::map<uint64_t, Name> by_sequence_;
};

}  // namespace larch::state

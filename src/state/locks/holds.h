#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>

#include "state/locks/lock_tree.h"
#include "state/locks/waits.h"
#include "state/locks/warnings.h"

namespace larch::state {

// Who holds what, and the warnings that holds leave and clear. A session's holds all end in one step, however
// many they are. If they are too many to remove then, they are removed later, and are in nobody's way.
class Holds {
 public:
  using ByAge = Chain<Stake, &Stake::in_table>;

  Holds(const Options& options, Ledger& ledger, Shares& shares, LockTree& tree, Waits& waits,
        const LockRows& rows);

  // Adds one to a count. `grant` has the rest of a new hold's row.
  void add(SessionId session, LockMode mode, const std::string& name, const HoldRow& grant);
  void unlock(Stake& hold, const std::string& name);
  // Of a session that has some. Removes them now if that takes no more than `work`, which it lessens.
  void end_all(SessionId session, Freeing why, size_t& work);
  void remove_ended(size_t work);
  void keep_warning(Stake& hold);
  void leave_warning(LockMode held, const std::string& name);

  Holder* of(SessionId session) const;
  Stake* find(SessionId session, LockMode mode, const std::string& name) const;
  // Whether a grant must say that an earlier holder expired.
  bool warns(LockMode mode, const std::string& name) const;
  const LockLoad& load() const { return load_.sum(); }
  size_t ended_count() const { return ended_count_; }
  const ByAge& by_age() const { return by_age_; }  // With ended ones, but no job numbers.
  void check_invariants() const;

 private:
  Holder& make_holder(HolderKey key);
  Stake& insert(Holder& holder, LockMode mode, LockNode& node, const HoldRow& row, size_t bytes);
  LockLoad remove(Stake& hold, const std::string& name);
  size_t remove_oldest_of(Holder& ended);
  void save(const Stake& hold, const std::string& name);

  Ledger& ledger_;
  LockTree& tree_;
  Waits& waits_;
  Warnings warnings_;
  absl::flat_hash_map<SessionId, std::unique_ptr<Holder>> live_;
  absl::btree_map<HolderKey, std::unique_ptr<Holder>> ended_;
  size_t expired_holders_ = 0;  // Of those.
  size_t ended_count_ = 0;      // Their holds.
  ChargedLoad load_;            // Of the live ones. A holder's locks count each of their ancestors once.
  ByAge by_age_;
};

}  // namespace larch::state

#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "state/ledger.h"
#include "state/notes.h"

namespace larch::state {

// Applies and stores the notes.
class Notebook {
 public:
  Notebook(Ledger& ledger, const Rows& rows);

  void apply(const Note& note);
  // Any thread may keep it: a change makes a new one.
  std::shared_ptr<const Standing> standing() const { return standing_; }
  std::vector<Act> acts() const;  // The newest 10,000 of each kind, oldest first.

 private:
  void apply(const Act& act, Standing& standing);
  void apply(const Revoke& revoke, Standing& standing);
  void apply(const Members& members, Standing& standing);
  void apply(const Archived& archived, Standing& standing);
  void apply(const ForgetArchives& forget, Standing& standing);
  void apply(const RetireArchives& retire, Standing& standing);
  void apply(const SetRights& change, Standing& standing);
  void apply(const BackedUp& backup, Standing& standing);

  Ledger& ledger_;
  std::shared_ptr<const Standing> standing_;
  std::map<uint64_t, Act> acts_;  // Numbered from 1.
  std::map<Act::Kind, std::deque<uint64_t>> numbers_;
};

}  // namespace larch::state

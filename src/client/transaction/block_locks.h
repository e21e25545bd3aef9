#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/async_client.h"
#include "client/session/holder.h"

namespace larch::client {

// The lock calls of a block. A lock is held from its grant. An unlock waits for the block's end, or the next
// holder would miss its writes. Undoing gives back the locks, and forgets the unlocks. Only a commit ends the
// warning of a dead holder, since it carries the repair.
// Each call that returns commands leaves the sending of them to its caller.
class BlockLocks {
 public:
  enum class Outcome { committed, undone, unknown };
  struct Step {
    Command command;
    Holder holder;  // That of the call which asked for it, or of the grant which it undoes.
  };
  struct Mark {
    size_t taken = 0;
    size_t unlocked = 0;
    size_t warnings = 0;
  };

  // From the grant's callback.
  void on_granted(const Lock& lock, const Result& grant, uint64_t call, Holder holder, AsyncSession& session);
  void keep_to_end(const Unlock& last_grant);  // It then outlasts its level, and no more.
  void unlock(const Unlock& unlock, Holder holder);
  // The end of the scope of that call's grant, which happens whatever is undone. It passes over a grant that
  // undoing has given back. With no call, it means the latest grant that stands.
  void give_back(const Unlock& unlock, uint64_t call, Holder holder);

  Mark mark() const { return {taken_.size(), unlocked_.size(), warnings_.size()}; }
  std::vector<Step> undo(Mark mark);
  std::vector<Step> end_try(Outcome outcome);
  // What that will return, if the outcome makes no difference.
  std::optional<std::vector<Step>> foresee_end() const;

 private:
  using Name = std::pair<LockMode, Key>;
  struct Hold {
    Name name;
    HolderId holder;
    bool is_scope = false;
    auto operator<=>(const Hold&) const = default;
  };
  using Counts = std::map<Hold, size_t>;
  using Totals = std::map<Name, size_t>;  // Whoever's they are.
  struct Taken {
    Hold hold;
    uint64_t call = 0;
    bool stands = true;  // Until it is given back.
  };

  static Totals totals_of(const Counts& counts);
  static std::vector<Step> unlocks_of(const Counts& counts, std::vector<Step> first = {});
  void forget_unlocks_beyond(size_t count, const Name& name);
  std::vector<Step> take_warnings(size_t from);
  Counts undo_calls(Mark mark);
  Counts standing() const;
  Counts unlocked() const;
  Counts given_back() const;

  std::vector<Taken> taken_;
  size_t kept_ = 0;                            // The first of those, whose try may have committed.
  std::vector<std::optional<Hold>> unlocked_;  // None if it had nothing to unlock.
  Counts given_back_;                          // Other than this try's grants.
  Totals unsent_;                              // All that is unlocked or given back.
  Totals undone_;
  std::vector<std::shared_ptr<const RestoreWarning>> warnings_;
};

}  // namespace larch::client

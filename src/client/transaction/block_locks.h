#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/async_client.h"

namespace larch::client {

// The lock calls of a block. A lock is held from its grant. An unlock waits for the block's end, or the next
// holder would miss its writes. Undoing gives back the locks, and forgets the unlocks. Only a commit ends the
// warning of a dead holder, since it carries the repair.
// Each call that returns commands leaves the sending of them to its caller.
class BlockLocks {
 public:
  enum class Outcome { committed, undone, unknown };
  struct Mark {
    size_t taken = 0;
    size_t unlocked = 0;
    size_t warnings = 0;
  };

  // From the grant's callback.
  void on_granted(const Lock& lock, const Result& grant, uint64_t call, AsyncSession& session);
  void keep_to_end(const Unlock& last_grant);  // It then outlasts its level, and no more.
  void unlock(const Unlock& unlock);
  // The end of the scope of that call's grant, which happens whatever is undone. It passes over a grant that
  // undoing has given back. With no call, it means the latest grant that stands.
  void give_back(const Unlock& unlock, uint64_t call);

  Mark mark() const { return {taken_.size(), unlocked_.size(), warnings_.size()}; }
  std::vector<Command> undo(Mark mark);
  std::vector<Command> end_try(Outcome outcome);
  // What that will return, if the outcome makes no difference.
  std::optional<std::vector<Command>> foresee_end() const;

 private:
  using Hold = std::pair<LockMode, Key>;
  using Counts = std::map<Hold, size_t>;
  struct Taken {
    Hold hold;
    uint64_t call = 0;
    bool stands = true;  // Until it is given back.
  };

  static std::vector<Command> unlocks_of(const Counts& counts, std::vector<Command> first = {});
  void forget_unlocks_beyond(size_t count, const Hold& hold);
  std::vector<Command> take_warnings(size_t from);
  Counts undo_calls(Mark mark);
  Counts standing() const;
  Counts unlocked() const;
  Counts given_back() const;

  std::vector<Taken> taken_;
  size_t kept_ = 0;                            // The first of those, whose try may have committed.
  std::vector<std::optional<Hold>> unlocked_;  // None if it had nothing to unlock.
  Counts given_back_;                          // Other than this try's grants.
  Counts unsent_;                              // All that is unlocked or given back.
  Counts undone_;
  std::vector<std::shared_ptr<const RestoreWarning>> warnings_;
};

}  // namespace larch::client

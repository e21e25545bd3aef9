#pragma once

#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "client/async_client.h"
#include "client/floor.h"
#include "client/session/batching.h"
#include "client/session/holder.h"
#include "client/session/missed_writes.h"

namespace larch::client {

using DeferredScope = std::shared_ptr<MissedWrites>;

// For a result that the program takes some time after its callback. It expires once nobody can take it.
// With none, the callback itself gives the program the result.
using TicketLife = std::optional<std::weak_ptr<const void>>;

inline bool is_forsaken(const TicketLife& ticket) { return ticket && ticket->expired(); }

struct Turn {};  // A call that is answered once the session has opened, and the earlier ones are answered.
using Work = std::variant<Read, Command, Turn>;

// One call in a session's queue.
struct QueuedCall {
  enum class InScope : uint8_t {
    no,
    accepted,  // Deferred writes, whose caller has run ahead.
    awaited,
  };

  Work work;
  Callback done;
  std::optional<Result> result;
  uint64_t serial = 0;  // Its place in the order. The library's own calls have none.
  TicketLife ticket;
  bool stands_alone = false;  // As Place::last.
  bool lasting = false;       // Made on AsyncSession::lasting().
  Holder holder;
  std::shared_ptr<const Floor> floor;  // Of a read that needs no lease.

  InScope scope = InScope::no;
  Load load;                 // If accepted.
  DeferredScope awaited_in;  // If awaited.

  RequestNumber number;  // Given when it is first sent.
  bool settled = false;  // The command is as the cluster is to get it.
  bool in_flight = false;
  bool resent = false;
  std::vector<LockStep> lock_steps;        // Of a settled Commit, as the program gave them.
  std::optional<std::vector<Span>> frees;  // For wire::Request.
  std::optional<std::string> label;        // Likewise.
  uint64_t last_visit = 0;                 // That a CloseSession carries.
  Instant sent_at = kNever;                // Its first copy.

  // Its caller has been told `outcome_unknown`. A number can't be taken back, so it is carried through.
  bool is_orphan = false;
  bool needs_room = false;  // An orphan that the disks had no room for.
  bool waited_for_room = false;

  bool behind_failure = false;  // Of a lock call.
  // These are a lock call's own.
  bool was_held_by_another = false;  // When the session's timeout began in the line.
  bool cancelling = false;
  bool is_dropped = false;     // Its caller has been told `cancelled`, so a grant is given back.
  bool withdrawn = false;      // As in FailedLocks.
  bool failure_noted = false;  // It has been put in FailedLocks.

  template <class Kind>
  const Kind* command() const {
    const auto* held = std::get_if<Command>(&work);
    return held == nullptr ? nullptr : std::get_if<Kind>(held);
  }
  template <class... Kinds>
  bool is() const {
    return ((command<Kinds>() != nullptr) || ...);
  }
  bool is_read() const { return std::holds_alternative<Read>(work); }
  bool is_command() const { return std::holds_alternative<Command>(work); }
  bool is_unlock() const { return is<Unlock, UnlockAll>(); }
  bool is_write() const { return is<Update, Merge, Atomic, Commit, CommitPart>(); }
  bool holds_place_of_commit() const {
    return lasting && !stands_alone && std::holds_alternative<Turn>(work);
  }
  size_t parts() const { return is<Commit>() ? command<Commit>()->parts : 0; }

  // A Lock, or a Commit that leaves something locked.
  bool is_lock_call() const { return is<Lock>() || (is<Commit>() && !locks_taken().empty()); }
  std::vector<Lock> locks_taken() const;  // What it leaves locked if it succeeds.
};

}  // namespace larch::client

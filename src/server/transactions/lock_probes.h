#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "server/escrow/preview.h"
#include "server/transactions/lock_history.h"

namespace larch::server {

// Finds out whether the locks that claims name are free. Only the applying thread has the lock table, so it
// is asked when a claim arrives, and again only if a request has named one of them since.
class LockProbes {
 public:
  struct Finding {
    bool is_ready = false;   // For its turn.
    std::vector<Key> names;  // If so, those that it must do without. If not, those that it waits for.
    SessionId holder;        // Of one of those, if that is known.
    Instant ready_by;
    bool is_outwaiting = false;  // It waits only because its LOCK's timeout runs meanwhile.
    bool is_crowded = false;     // As in wire::Claimed.
    // The other claims that need not wait to learn that those locks are held for long.
    std::vector<std::pair<SessionId, std::vector<Key>>> hopeless;
  };

  LockProbes(LockHistory& history, std::function<void(Preview&&)> ask)
      : history_(history), ask_(std::move(ask)) {}

  void begin(Instant now, SessionId session, const Claim& claim);
  void end(SessionId session) { watches_.erase(session); }
  void on_applied(InputNumber input) { applied_ = input; }
  void on_probed(LockProbe&& probe);
  // For a claim that nothing else holds up. Ask again after either of the two above.
  // All who give up on a holder would queue for the lock, and each then hold it for trips. So only one *head*
  // at a time does, and the other runs spend their timeouts here.
  Finding look(Instant now, SessionId session);
  bool is_unanswered(SessionId session) const { return watches_.at(session).unanswered != 0; }
  bool may_be_freed(SessionId session) { return history_.may_be_freed(session, watches_.at(session).names); }

 private:
  struct Watch {
    std::vector<ClaimedLock> locks;
    DatedSpans names;  // As of the last probe.
    Duration patience{};
    bool is_of_run = false;
    Instant arrived;
    uint64_t unanswered = 0;  // That probe's serial.
    std::vector<state::TakenLock> taken;
    Instant probed_at = kNever;  // The first look at that.
    Instant first_look = kNever;
    Instant outwaited;  // When it last waited only because its timeout runs.
    Instant ready_by;
  };

  // A name that has kept claims waiting for long.
  struct Jam {
    Instant next_sweep;
    Instant next_head;
    Duration between_heads{};  // It doubles, so that they come more slowly than any holders leave.
  };

  void probe(SessionId session, Watch& watch);
  Jam* jam_at(Instant now, const Key& name);
  Finding give_up(Instant now, SessionId session, const Watch& watch);
  void sweep(Instant now, SessionId session, const Watch& watch, Finding& finding);

  LockHistory& history_;
  const std::function<void(Preview&&)> ask_;
  absl::flat_hash_map<SessionId, Watch> watches_;
  absl::flat_hash_map<std::string, Jam> jams_;  // By name.
  Instant next_purge_;
  InputNumber applied_;
  uint64_t last_serial_ = 0;
};

}  // namespace larch::server

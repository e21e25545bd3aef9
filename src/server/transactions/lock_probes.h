#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "server/escrow/preview.h"
#include "server/transactions/lock_history.h"

namespace larch::server {

// Finds out whether the locks that claims name are free. Only the applying thread has the lock table, so it
// is asked when a claim arrives, and again only if a request has named one of them since.
// A claim awaits only short holds. Any longer wait belongs in the table's own queue.
class LockProbes {
 public:
  struct Finding {
    bool is_ready = false;   // For its turn.
    std::vector<Key> names;  // If so, those that it must do without. If not, those that it waits for.
    SessionId holder;        // Of one of those, if that is known.
    Instant ready_by;
  };

  LockProbes(LockHistory& history, std::function<void(Preview&&)> ask)
      : history_(history), ask_(std::move(ask)) {}

  void begin(SessionId session, const Claim& claim);
  void end(SessionId session) { watches_.erase(session); }
  void on_applied(InputNumber input) { applied_ = input; }
  void on_probed(Instant now, LockProbe&& probe);
  // For a claim that nothing else holds up. Ask again after either of the two above.
  Finding look(Instant now, SessionId session);
  bool is_unanswered(SessionId session) const { return watches_.at(session).unanswered != 0; }
  bool may_be_freed(SessionId session) { return history_.may_be_freed(session, watches_.at(session).names); }

 private:
  struct Watch {
    std::vector<ClaimedLock> locks;
    DatedSpans names;  // As of the last probe.
    Duration patience{};
    bool is_of_run = false;
    uint64_t unanswered = 0;  // That probe's serial.
    std::vector<state::TakenLock> taken;
    Instant probed_at;
    Instant taken_since = kNever;  // No probe has found them all free since.
    Instant ready_by = kNever;     // From the first look on.
  };

  void probe(SessionId session, Watch& watch);

  LockHistory& history_;
  const std::function<void(Preview&&)> ask_;
  absl::flat_hash_map<SessionId, Watch> watches_;
  InputNumber applied_;
  uint64_t last_serial_ = 0;
};

}  // namespace larch::server

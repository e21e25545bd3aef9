#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "agent/cache/holdings.h"
#include "agent/counters.h"
#include "wire/turn_messages.h"

namespace larch::agent {

// The turns of this agent's sessions at locks that pass between agents. It holds the ranges that a grant
// brings until the unlock, and notes the holder's reads, from which the leader learns what to bring.
class Turns {
 public:
  Turns(Holdings& holdings, Counters& counters) : holdings_(holdings), counters_(counters) {}

  // Returns what must reach the leader ahead of the request.
  std::vector<wire::TurnReport> on_request(const wire::Request& request);
  void on_reply(const wire::Reply& reply);
  // For a read that no range could answer, or only one that was brought.
  void on_read(SessionId session, const Read& read);

  void on_bringing(const wire::Bringing& bringing);
  // Takes the reply if it is a grant whose ranges are on their way. on_brought() gives it back.
  bool keep_grant(wire::Reply& reply);
  std::optional<wire::Reply> on_brought(const wire::Brought& brought);

  // Whether a session awaits a lock that has brought ranges before. A lapse would hold up its whole queue.
  bool needs_lease() const { return !expectant_.empty(); }
  bool empty() const { return turns_.empty() && expectant_.empty(); }
  void on_client_gone(wire::Route route);
  // A session that its client has abandoned never unlocks. Call this often.
  void end_long_turns(Instant now);
  void on_detached();

 private:
  struct Turn {
    RequestNumber lock;
    Key name;
    wire::Route route;
    bool is_reported = false;  // The leader wants to hear of it.
    bool awaits_ranges = false;
    Instant swept_at = kNever;  // First, since it was reported.
    std::optional<wire::Reply> grant;
    std::vector<wire::RangeId> ranges;
    std::vector<Read> reads;
  };

  Turn* find(SessionId session, RequestNumber lock);
  void hold(const wire::Fill& fill, Turn& turn);
  // Gives back the ranges of those turns, and forgets them.
  void end_turns(SessionId session, absl::FunctionRef<bool(Turn&)> ends);

  Holdings& holdings_;
  Counters& counters_;
  absl::flat_hash_map<SessionId, std::vector<Turn>> turns_;  // The innermost last.
  absl::flat_hash_set<SessionId> expectant_;
  absl::flat_hash_set<std::string> bringing_names_;
  Instant next_sweep_;
};

}  // namespace larch::agent

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <memory>
#include <string>
#include <vector>

#include "server/locks/habits.h"
#include "state/machine.h"

namespace larch::server {

// Follows the turns at each exclusive lock, as requests and replies go by, and decides what is read for a
// grant, and when. It affects only speed. Nothing is read for a waiter before its turn has come, or the
// holder's writes would have to recall it.
class LockPrefetch {
 public:
  // An agent's own reads, for the record that it locks.
  struct Fetch {
    state::AttachmentId attachment;
    wire::Reads reads;
    bool is_declined = false;
  };
  // For a lock that passes between agents.
  struct Order {
    state::AttachmentId attachment;
    SessionId session;
    RequestNumber lock;
    std::vector<Habit> habits;
    std::vector<Span> last_writes;  // Of the holder before.
  };

  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void bring(Order order) = 0;  // Ahead of the grant.
    // While it is reserved, only what a grant brings may cover the span.
    virtual void reserve(const Span& span) = 0;
    virtual void unreserve(const Span& span) = 0;
  };

  explicit LockPrefetch(Listener& listener) : listener_(listener) {}

  // Whether it is a lock call that will probably wait.
  bool would_wait(const wire::Request& request) const;
  // For each request that is going to get a Reply. True for a lock call that nobody is ahead of.
  bool on_request(state::AttachmentId attachment, const wire::Request& request);
  void on_reply(const wire::Reply& reply);  // Before it is sent.
  void on_brought(const wire::Brought& brought);
  void on_report(const wire::TurnReport& report);
  void on_ended(SessionId session);

  // Whether these reads are for a lock call whose turn has not come.
  bool keeps(const wire::Reads& reads);
  // They become due at the latest with the reply to that call.
  void keep(Fetch fetch);
  std::vector<Fetch> take_due() { return std::exchange(due_, {}); }

 private:
  struct Line;
  using NamedLine = std::pair<const std::string, Line>;
  struct Line {
    size_t claims = 0;
    std::list<NamedLine*>::iterator place_while_idle;
    state::AttachmentId last_holders_agent;
    int heat = 0;  // Rises while it changes agents.
    Habits habits;
    std::vector<Span> last_writes;
    bool writes_are_reserved = false;
  };
  // A session holds or awaits a name.
  struct Claim {
    NamedLine* line = nullptr;
    state::AttachmentId attachment;
    RequestNumber lock;
    bool has_begun = false;
    bool is_answered = false;
    bool began_cold = false;
    std::unique_ptr<Fetch> fetch;
    std::vector<Span> brought;
    std::vector<Span> writes;
  };
  // Every request and reply of a holder looks here, so one cache miss finds all that most of them need.
  using Claims = absl::InlinedVector<Claim, 1>;

  bool on_lock(state::AttachmentId attachment, const wire::Request& request, const Key& name);
  Claim* find(SessionId session, RequestNumber lock);
  NamedLine& join(const std::string& name);
  static void note_writes(Claim& claim, const Command& command);
  void begin_turn(SessionId session, Claim& claim);
  void drop_claims(SessionId session, absl::FunctionRef<bool(const Claim&)> is_over);
  void leave(Claim& claim);
  void reserve_writes(Line& line, bool reserve);
  void let_go(Claim& claim);

  Listener& listener_;
  absl::node_hash_map<std::string, Line> lines_;
  std::list<NamedLine*> idle_;  // Remembered for their next holders. The oldest first.
  absl::flat_hash_map<SessionId, Claims> claims_;
  std::vector<Fetch> due_;
};

}  // namespace larch::server

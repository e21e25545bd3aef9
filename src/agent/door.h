#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <map>
#include <optional>

#include "wire/message.h"

namespace larch::agent {

// In overload the queue is kept here, where it can be sorted, and not at the servers. The longer each call of
// an action waits, the more that action must repeat: its reads go stale, its second passes, and it keeps its
// locks and turns from others. So M processes have only as many calls at the servers as those answer in
// kLongQueue. The rest wait here, and the oldest action goes first. See journal/overload.md.
//
// It only delays: to the rest of the agent a call arrives when it leaves here. It never delays whoever has a
// turn or a new lock, and no call keeps its room for long, so nothing here waits for another process.
class Door {
 public:
  static constexpr Duration kLongQueue = 20ms;
  static constexpr Duration kPause = 200ms;  // Between actions.
  static constexpr int kLongestAction = 64;  // In calls, so that batch jobs starve nobody.
  static constexpr Duration kNewLock = 5s;   // An older one is somebody's chart, or marks a job as alive.
  static constexpr size_t kFirstWindow = 64;
  static constexpr size_t kFewCalls = 8;  // So many are no queue, however slow they are.

  using Call = std::pair<wire::Route, wire::Message>;

  // These are for each Request or Reads of such a process that needs a server.
  bool lets_pass(Instant now, wire::Route client, const wire::Message& call);
  void hold(wire::Route client, wire::Message&& call);  // If not.
  void on_sent(Instant now, wire::Route client, const wire::Message& call);
  void on_answer(Instant now, wire::Route client, Status status);

  std::optional<Call> take_call_of(wire::Route client);  // Its next message must not pass that.
  std::optional<Call> take_due(Instant now);
  Instant next_due() const;

  void on_gone(wire::Route client);
  void on_detached(Instant now);  // Clients will send everything again.
  size_t held() const { return line_.size(); }

 private:
  using Ticket = Id<struct DoorTag>;

  // Reads and writes may go to different servers. A call that a later one has passed is in no queue, but
  // waits for something of its own, and so no longer counts.
  struct Path {
    struct Sent {
      Instant at;
      bool may_wait = false;  // For other sessions, so its time says nothing.
    };

    bool is_full() const { return queue.size() >= window; }
    Duration target() const { return 2 * quickest.value_or(Duration()) + kLongQueue; }
    Instant first_lapses() const;
    void on_timed(Instant now, Duration took, size_t queued);

    std::deque<Sent> queue;
    uint64_t sent = 0;
    uint64_t answered = 0;  // The latest of those that has been.
    size_t window = kFirstWindow;
    std::optional<Duration> quickest;
    Duration last{};
    Instant timed;
  };
  struct Caller {
    Ticket ticket;
    int calls = 0;                          // With that ticket.
    Instant active_until = Instant::min();  // kNever while a call is unanswered.
    bool is_admitted = false;               // Its call has just left the line.
    bool has_turn = false;
    size_t locks = 0;
    Instant locked = Instant::min();
    // Of its last call, while that is unanswered.
    Path* path = nullptr;
    uint64_t serial = 0;
    size_t queued = 0;  // With itself, when it was sent.
    Path::Sent sent;
    size_t grants = 0;
  };

  bool has_room(Instant now);
  Call take(std::map<Ticket, Call>::iterator place);

  std::array<Path, 2> paths_;
  absl::flat_hash_map<wire::Route, Caller> callers_;
  std::map<Ticket, Call> line_;
  Ticket last_ticket_;
};

}  // namespace larch::agent

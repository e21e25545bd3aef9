#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <list>
#include <optional>

#include "wire/message.h"

namespace larch::agent {

// Work that has begun goes before work that hasn't. An action makes several calls in a row, and the longer
// each waits, the more it must repeat: its reads go stale, and its second passes. So once this agent has as
// many calls at the servers as they answer in kLongQueue, an M process's first call after a pause waits here.
// Its later ones then find that queue short. See journal/overload.md.
//
// It only delays. To the rest of the agent a call arrives when it leaves here.
class Door {
 public:
  static constexpr Duration kLongQueue = 20ms;
  static constexpr Duration kPause = 200ms;
  static constexpr uint64_t kLeastWindow = 2;

  using Call = std::pair<wire::Route, wire::Message>;

  // For each Request or Reads of such a process, as it is about to go to a server. If true, it is taken.
  bool holds(Instant now, wire::Route client, wire::Message& call);
  void on_answer(Instant now, wire::Route client, Status status);

  // A client's next message must not pass its call.
  std::optional<Call> take_call_of(Instant now, wire::Route client);
  std::optional<Call> take_due(Instant now);
  Instant next_due() const;

  void on_gone(wire::Route client);
  void on_detached(Instant now);  // Clients will send everything again.
  size_t held() const { return line_.size(); }

 private:
  // Reads and writes may go to different servers. A call that a later one has passed is in no queue, but
  // waits for something of its own, and so no longer counts.
  struct Path {
    uint64_t queued() const { return sent - answered; }

    uint64_t sent = 0;
    uint64_t answered = 0;  // The latest of those that has been.
    uint64_t window = 16 * kLeastWindow;
    Duration quickest = Duration::max() / 4;
    Duration last{};
    Instant timed;
  };
  using Line = std::list<Call>;
  struct Caller {
    std::optional<Line::iterator> place;
    Instant active_until = Instant::min();  // kNever while a call is unanswered.
    // Of that call, unless it waits for other sessions anyway.
    Path* path = nullptr;
    uint64_t serial = 0;
    uint64_t queued = 0;  // With itself, when it was sent.
    Instant sent;
  };

  Path* path_of(const wire::Message& call);
  bool has_room() const;

  std::array<Path, 2> paths_;
  absl::flat_hash_map<wire::Route, Caller> callers_;
  Line line_;
  Instant admitted_;
};

}  // namespace larch::agent

#pragma once

#include <vector>

#include "wire/session_messages.h"

// Between the leader and an agent, so that a grant brings what the lock's holders read.
namespace larch::wire {

inline constexpr size_t kMaxReadsInTurn = 16;

// To an agent, or from it to a client: a reply may be near. It wakes meanwhile, and spins when the reply
// comes.
struct Soon {
  Route route;
  LARCH_OPEN_FIELDS(route)
};
// From an agent whose runs guess from its stale copies of these spans. It asks for Tips about the next so
// many requests that write in each.
struct Watch {
  static constexpr int kRequests = 64;
  static constexpr size_t kMostSpans = 64;

  std::vector<Span> spans;
  LARCH_OPEN_FIELDS(spans)
};
// What another agent's request has written there. Any may be left out, so they are good only
// for guesses.
struct Tips {
  std::vector<Update> updates;
  LogPoint logged;  // As in Fill.
  LARCH_OPEN_FIELDS(updates, logged)
};
// Ahead of the grant of that lock call, which the agent keeps back until the Brought that always follows.
struct Bringing {
  SessionId session;
  RequestNumber lock;
  LARCH_OPEN_FIELDS(session, lock)
};
// The agent gives these ranges back with the unlock, so that the next holder's writes need no recall.
struct Brought {
  SessionId session;
  RequestNumber lock;
  std::vector<Fill> fills;
  LARCH_OPEN_FIELDS(session, lock, fills)
};
// From the agent, ahead of the unlock: the holder's first reads that no other range than those answered.
struct TurnReport {
  SessionId session;
  RequestNumber lock;
  std::vector<Read> reads;
  LARCH_OPEN_FIELDS(session, lock, reads)
};

}  // namespace larch::wire

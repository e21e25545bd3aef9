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
// An agent of 0.9.0 may ask for tips about others' writes. It gets none.
struct Watch {
  LARCH_OPEN_FIELDS()
};
struct Tips {
  LARCH_OPEN_FIELDS()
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

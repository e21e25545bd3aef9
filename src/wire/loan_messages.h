#pragma once

#include <string>
#include <vector>

#include "wire/session_messages.h"

// Between a client and its agent, for reads that pass deferred writes. docs/deferred-writes.md has the rules.
namespace larch::wire {

// Asks for the range in which this read ran off the session's loans. It gets a Lent at once, or nothing.
struct Borrow {
  SessionId session;
  Read read;
  std::string position;  // The first key that it lacked; in reverse, the keys that it lacked end here.
  bool reverse = false;
  LARCH_OPEN_FIELDS(session, read, position, reverse)
};
struct Lent {
  SessionId session;
  Copy loan;  // For that session alone. It lacks the session's unanswered Batches, and those don't revoke it.
  std::vector<uint64_t> replaced;  // The generations of the session's loans that ended only for this one.
  LARCH_OPEN_FIELDS(session, loan, replaced)
};

// What became of passing reads since the last of these. It goes with the pings, for metrics only.
struct Passes {
  uint64_t reads = 0;
  uint64_t batches = 0;    // That a read passed.
  uint64_t overtaken = 0;  // Of those: a loan that it used was revoked before the batch's reply.
  uint64_t lapsed = 0;     // Or the agent's lease or attachment ended before it.
  LARCH_OPEN_FIELDS(reads, batches, overtaken, lapsed)
};

}  // namespace larch::wire

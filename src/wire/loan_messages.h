#pragma once

#include <vector>

#include "wire/session_messages.h"

// Between a client and its agent, for reads that pass deferred writes. docs/deferred-writes.md has the rules.
namespace larch::wire {

// Asks for the ranges that would answer this read. It gets a Lent at once, or nothing.
struct Borrow {
  SessionId session;
  Read read;
  LARCH_OPEN_FIELDS(session, read)
};
// Copies for that session alone. They lack its unanswered Batches, and its Batches don't revoke them.
struct Lent {
  SessionId session;
  std::vector<Copy> loans;
  LARCH_OPEN_FIELDS(session, loans)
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

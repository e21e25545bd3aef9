#pragma once

#include "wire/session_messages.h"

// Which requests may be answered from escrow, before their commit.
namespace larch::wire {

inline constexpr size_t kMaxEscrowedBytes = 16 << 10;
inline constexpr size_t kMaxEscrowedCommitBytes = 64 << 10;  // With its reads and its proof.
inline constexpr size_t kMaxEscrowedSteps = 256;             // Updates, conditions and lock names together.
// Unanswered requests of one session. A deeper pipeline waits for throughput, and not for round trips.
inline constexpr size_t kMaxEscrowedDepth = 32;
inline constexpr size_t kMaxDepositsAhead = 256;  // Behind more of others' writes, one gets no Receipt.

// A short name for a call, the same on every server.
using CallMark = uint32_t;
CallMark mark_of_call(SessionId session, RequestNumber number);

// A valid, small command that writes no more than it carries. No entry is ever too full for one, so a change
// here needs a new state format.
bool fits_escrow(const Command& command);
bool checked_fits_escrow(const Command& command);  // The same, for one that is known to be valid.
// Whether the reply to such a command depends on what the database or the lock table holds.
bool needs_preview(const Command& command);

// Its client has every earlier reply.
inline bool is_serial(const Request& request) { return request.confirmed + 1 == request.number; }

inline bool suits_escrow(const Request& request) {
  return request.number > request.confirmed && request.number - request.confirmed <= kMaxEscrowedDepth &&
         fits_escrow(request.command);
}

}  // namespace larch::wire

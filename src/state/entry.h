#pragma once

#include <chrono>
#include <optional>
#include <variant>
#include <vector>

#include "base/codec.h"
#include "base/release.h"
#include "state/data/conditions.h"
#include "state/locks/ruling.h"
#include "state/notes.h"
#include "wire/session_messages.h"

namespace larch::state {

inline constexpr Duration kMaxTick = 250ms;

// A state starts in format 1, and RaiseFormat moves it on.
inline constexpr uint32_t kFormatWithHandovers = 2;
inline constexpr uint32_t kFormatWithEscrow = 3;
inline constexpr uint32_t kFormat4 = 4;  // journal/extensible-formats.md lists what these add.
inline constexpr uint32_t kFormat5 = 5;
inline constexpr uint32_t kFormat6 = 6;
inline constexpr uint32_t kFormat7 = 7;
inline constexpr uint32_t kFormat8 = 8;
inline constexpr uint32_t kFormat9 = 9;
using larch::kNewestFormat;
// So that no fencing number is given out twice, though its Fenced input was lost with its leader.
inline constexpr uint64_t kFencesSkippedEachTerm = 1 << 24;

// A lock that Machine::preview calls sure has room behind this much of other calls, and all that keepers can
// hold.
inline constexpr size_t kBytesAheadOfSureLock = 256 << 10;

// The leader's name for an agent's attachment. It holds the term's low half, so leaders share none.
using AttachmentId = Id<struct AttachmentTag>;
// The operator's name for one comparison of the replicas.
using VerifyToken = Id<struct VerifyTag>;

// An operator's order: the session is never renewed again.
struct EndSession {
  SessionId session;
  LARCH_FIELDS(session)
};
// Has every replica keep a view for a digest of its contents, which the operator then asks for by `token`.
struct MarkForVerify {
  VerifyToken token;
  LARCH_FIELDS(token)
};
// Copies one bounded part of the large merges in progress.
struct MergeStep {
  LARCH_FIELDS()
};
// The same for large transactions' kills and increments, from format 7 on. It goes on with full disks.
struct CommitStep {
  LARCH_OPEN_FIELDS()
};

// A leader logs it ahead of all its other inputs, if the state is older than kBaseFormat. The applier makes
// one of a membership that has a later format.
struct RaiseFormat {
  uint32_t to = 0;
  LARCH_FIELDS(to)
};
// A lock call, or an unlock that hands its lock on, whose grant may be told before it applies. That grant has
// this fencing number.
struct Fenced {
  wire::Request request;
  Fence fence;
  LARCH_FIELDS(request, fence)
};

// In place of a request that would have made the database grow while the disks are nearly full. It fails, but
// uses up its number, so that the session's later calls go on.
struct NoRoom {
  wire::Request emptied;  // Its command is of the same kind, but has no contents.
  LARCH_FIELDS(emptied)
};

// What the leader knows, and the state can't.
struct Advice {
  std::vector<Finding> findings;   // Only before format 6: of a group's conditions, in order.
  bool is_short_of_space = false;  // So no merge goes on, and a kill must not wait for one.
  LARCH_FIELDS(findings, is_short_of_space)
  LARCH_ADDED_FIELDS()

  // Not in the payload. It was recovered from escrow, or is being previewed for that.
  bool is_deposit = false;
  size_t more_output = 0;  // Nor is this: what a transaction in parts may write beyond a group.
};
struct Advised {
  wire::Request request;
  Advice advice;
  LARCH_FIELDS(request, advice)
};

// After a change of rights, from format 7 on. A lock call that waits, and came by none of these attachments,
// gets `retry`. So it is judged again.
struct ReturnWaits {
  std::vector<AttachmentId> attached;  // In order.
  LARCH_OPEN_FIELDS(attached)
};

struct Input {
  AttachmentId attachment;  // Where the answer goes.
  std::variant<wire::Request, wire::Ping, wire::Open, wire::Cancel, EndSession, MarkForVerify, MergeStep,
               RaiseFormat, Fenced, NoRoom, Note, Advised, Ruling, ReturnWaits, CommitStep>
      what;
  uint64_t rights_changes = 0;  // Of a deposit: how many its keeper had applied when it judged it.
  LARCH_FIELDS(attachment, what)
  LARCH_ADDED_FIELDS(rights_changes)
};

inline const wire::Request* request_in(const Input& input) {
  if (const auto* advised = std::get_if<Advised>(&input.what)) return &advised->request;
  const auto* fenced = std::get_if<Fenced>(&input.what);
  return fenced != nullptr ? &fenced->request : std::get_if<wire::Request>(&input.what);
}

// What the leader logs in place of a request that the rights forbid.
inline bool is_denied(const Command& command) {
  const auto* commit = std::get_if<Commit>(&command);
  return commit != nullptr && commit->refusal && commit->refusal->is_for_rights();
}

// With neither a grant, a timeout nor a deadlock.
inline bool may_end_wait(const Input& input) {
  const wire::Request* request = request_in(input);
  return std::holds_alternative<wire::Cancel>(input.what) ||
         std::holds_alternative<ReturnWaits>(input.what) ||
         (request != nullptr && is_denied(request->command));
}

// The payload of a log entry. Cluster time moves on by `elapsed`, the leases and waits that are then due end,
// and the inputs apply in order.
struct Entry {
  std::chrono::microseconds elapsed{};  // At most kMaxTick.
  bool caches_clear = false;  // No agent can hold a cache lease. For the next leader, not the state.
  std::vector<Input> inputs;
  LARCH_FIELDS(elapsed, caches_clear, inputs)

  // Not in the payload: the log knows these.
  bool starts_term = false;
  std::optional<std::chrono::sys_seconds> forced_at;  // Of the first entry after a forced election.
  uint64_t epoch = 0;
  LogPoint follows;       // Its place among its leader's inputs, if that is known.
  bool is_rafts = false;  // It has no payload.

  // The encoding of an Entry whose inputs were each encoded as they came.
  static std::string encode(std::chrono::microseconds elapsed, bool caches_clear, size_t count,
                            std::string_view inputs) {
    constexpr size_t kRoomForTheRest = 32;
    std::string bytes;
    bytes.reserve(inputs.size() + kRoomForTheRest);
    codec::Encoder encoder(bytes);
    encoder.put(elapsed);
    encoder.put(caches_clear);
    encoder.put(count);
    return std::move(bytes.append(inputs));
  }
};

}  // namespace larch::state

#pragma once

#include <chrono>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "base/time.h"
#include "tree/operations.h"
#include "tree/transaction/read_list.h"
#include "wire/job_commands.h"
#include "wire/leader_clock.h"
#include "wire/read_spans.h"

// What a session sends through the log. Each comment names the fields of Result that are set.
namespace larch {

inline constexpr Duration kSessionLease = 10s;
// What a new leader leaves a lease at least, from format 8 on, so that a far agent can find it.
inline constexpr Duration kLeaseFromNewLeader = 5s;
inline constexpr size_t kMaxLockNames = 1024;  // In one request.
inline constexpr uint32_t kMaxLockCount = 65'535;

enum class LockMode : uint8_t { exclusive, shared };
constexpr LockMode last_value(LockMode /*any*/) { return LockMode::shared; }

// Adds one to the count of every name, or of none. A name listed twice counts twice.
// `number`: the fencing number. `flag`: the last holder of a conflicting lock ended by expiry.
struct Lock {
  std::vector<Key> names;
  LockMode mode = LockMode::exclusive;
  std::optional<std::chrono::milliseconds> timeout;  // None waits for ever, and zero not at all.
  // It waits as an exclusive lock does, but only for a berth (state/locks/berths.h), which has no fencing
  // number and no count. That ends with the session's next lock call or unlock, or commit that applies.
  Since<9, bool> is_berth;
  LARCH_FIELDS(names, mode, timeout)
  LARCH_ADDED_FIELDS(is_berth)
};
// An old agent, or a cluster in an old format, grants the lock itself.
inline bool grants_berth(const Result& reply) { return reply.ok() && reply.number == 0; }
// Whether the test holds for a lock's name, or for one of its ancestors.
bool any_on_path_to(const Key& name, const auto& test) {
  const std::string_view path = name.bytes;
  for (size_t end = path.find('\0'); end != std::string_view::npos; end = path.find('\0', end + 1)) {
    if (test(path.substr(0, end + 1))) return true;
  }
  return false;
}
// Takes one from the count of every name. A name that isn't held is passed over.
struct Unlock {
  std::vector<Key> names;
  LockMode mode = LockMode::exclusive;
  LARCH_FIELDS(names, mode)
};
struct UnlockAll {
  LARCH_FIELDS()
};
// Has every replica keep the database as it is now. `number`: the ViewId, for Page. `value`: its
// position in the feed of changes.
struct OpenView {
  LARCH_FIELDS()
};
struct CloseView {
  ViewId view;
  LARCH_FIELDS(view)
};
// A view is closed an hour after it was opened or last renewed. Reads skip the log, so their reader says
// this.
struct RenewView {
  static constexpr std::chrono::minutes kEvery{1};

  ViewId view;
  LARCH_OPEN_FIELDS(view)
};
struct CloseSession {
  LARCH_FIELDS()
};
// Only in logs of formats 4 and 5: a RestoreWarning for the last grant.
struct PassOnWarning {
  LARCH_FIELDS()
};

// The session's program never saw the warning of an expiry on these names, which it holds. So unlocking them
// leaves that warning for the next holder.
struct RestoreWarning {
  std::vector<Key> names;
  LARCH_FIELDS(names)
};

// Deferred writes and unlocks, which take effect at one instant or not at all. Its caller has run ahead, so
// any failure dooms the session: nothing more of it applies, and its locks end with its close or its lease.
struct Batch {
  std::vector<Update> updates;  // No Increment, and within an Atomic's limits.
  std::vector<Lock> locks;      // Descendants of what is unlocked, which the session goes on holding.
  std::vector<Unlock> unlocks;
  bool unlock_all = false;
  LARCH_FIELDS(updates, locks, unlocks, unlock_all)
};

// Of one transaction. Bytes are counted by bytes_of().
inline constexpr size_t kMaxCommitUpdates = 1 << 18;
inline constexpr size_t kMaxCommitBytes = 80 << 20;
inline constexpr size_t kMaxCoverSpans = 1024;

// A lock that a commit takes and frees again. It is only tested, and gets no fencing number.
struct BriefLock {
  Lock lock;
  LARCH_OPEN_FIELDS(lock)
};
using LockStep = std::variant<Lock, Unlock, UnlockAll, BriefLock>;
// The `number` of a conflict whose `key` is a lock's name.
inline constexpr uint64_t kLockIsTaken = 1;
inline constexpr uint64_t kLockWasFreed = 2;  // It was in use while the run went on.
inline constexpr uint64_t kRanLate = 3;       // That of one with no `key`, which missed its deadline.
inline constexpr size_t kMostFreedSpans = 16;

// Why the leader has turned a request down. `too_slow` is for conditions, and is told as `limit`.
struct Refusal {
  enum class Cause : uint8_t {
    written,
    too_old,
    other_leader,
    too_slow,
    lock_freed,
    may_not_read,
    may_not_write,
    may_not_lock,
    late  // From format 8 on.
  };
  friend constexpr Cause last_value(Cause /*any*/) { return Cause::late; }

  Cause cause = Cause::written;
  Key key;                    // Where the write began. Not always a well-formed key.
  bool was_deferred = false;  // It stands for a Batch, and so dooms the session.
  LARCH_OPEN_FIELDS(cause, key, was_deferred)

  bool is_for_rights() const { return cause >= Cause::may_not_read && cause <= Cause::may_not_lock; }
};
// For a refusal by the rights: what was tried, such as "write ^PAT", and the result. They name no subscript.
std::string attempt_of(const Refusal& refusal);
Result denial(const Refusal& refusal);

// Only from the runs of 0.9.0, which are refused unless it is trivial, and then await their calls.
struct ClockTest {
  ReadSpans unfreed;
  ReadSpans unwritten;
  Duration first_reading{};
  Duration last_reading{};
  LARCH_OPEN_FIELDS(unfreed, unwritten, first_reading, last_reading)

  bool is_trivial() const { return unfreed.empty() && unwritten.empty(); }
};

struct WriteSet;

// A transaction, which applies at one instant or not at all. It fails as `conflict` unless its reads and
// guesses hold and each Lock can be granted at once, with no warning.
// `nodes`: the sums of the increments in `updates`, or in its parts, with no keys if worked out ahead.
// `number`: the fencing number of its locks, or with `condition_failed` the position. With `conflict`, `key`
// names the cause if that is known, and with `leaves_warnings`, `flag` says that a call for that lock would
// have had to wait.
struct Commit {
  std::vector<Condition> conditions;
  std::vector<Update> updates;
  std::vector<LockStep> locks;  // In order. Timeouts are ignored.

  // From client::ReadSet. The leader takes out `reads` and `proof` if it finds that they hold.
  ReadSpans reads;
  Proof proof;
  std::vector<Condition> guesses;

  // From in_parts(): the session's last so many requests hold further updates, and those lie in `cover`.
  uint32_t parts = 0;
  std::vector<Span> cover;

  std::optional<Refusal> refusal;  // From the leader, in place of all the rest.

  ClockTest clock;
  bool is_of_run = false;  // So no program sees its conflict.
  // It only checks reads in mid-try, so its session's claim goes on. The leader takes this out, and unset it
  // has no byte, so it needs no new format.
  Since<6, bool> keeps_turn;
  // From the leader: the parts of `cover` that its agent may not write now, whatever it could before.
  Since<7, std::vector<Span>> forbidden;
  // Those under which it read. It fails under any others. The servers take this out too.
  Since<6, RightsMark> rights;
  // From the leader: names that its agent may not lock, so the session's exclusive locks must cover them.
  Since<7, std::vector<Key>> covered_locks;
  // Its program can't hear of a dead holder. So a warning refuses no Lock, and stays for the next holder.
  Since<7, bool> leaves_warnings;
  // It must be logged before this, which the leader takes out. The session works it out from `due`.
  Since<8, LeaderTime> deadline;
  // Lock names that its run has found busy, and that nobody may have freed since that point. They need a
  // deadline, and the leader takes them out too.
  Since<8, std::vector<Span>> still_busy;
  Since<8, LogPoint> busy_since;
  LARCH_OPEN_FIELDS(conditions, updates, locks, reads, proof, guesses, parts, cover, refusal, clock,
                    is_of_run, keeps_turn, forbidden, rights, covered_locks, leaves_warnings, deadline,
                    still_busy, busy_since)

  // Not encoded: when the client's time of day will first differ from what the run has read.
  Instant due = kNever;
  std::shared_ptr<WriteSet> write_set;  // Nor is this. A server may work it out ahead of its core thread.
};
// Changes nothing by itself. The updates are kept for a Commit that comes right after the last part.
struct CommitPart {
  uint32_t position = 0;
  uint64_t bytes_in_all = 0;  // The first part waits until there is room for all.
  std::vector<Update> updates;
  LARCH_OPEN_FIELDS(position, bytes_in_all, updates)
};

// What a later release's command is read as. It fails its check, and so uses up its number.
struct UnknownCommand {
  static constexpr bool kStandsForUnknown = true;
  LARCH_OPEN_FIELDS()
};

// Only from agents of 0.9.0, for a silent OMI program. The session expires with the next entry.
struct GiveUpLease {
  static constexpr unsigned kSince = 7;
  LARCH_OPEN_FIELDS()
};

// Positions are stored, so new ones go last. They must be open records.
using Command = std::variant<Update, Merge, Atomic, Lock, Unlock, UnlockAll, OpenView, CloseView,
                             CloseSession, PassOnWarning, Batch, RestoreWarning, Commit, CommitPart,
                             RenewView, UnknownCommand, GiveUpLease, SignalJob, ListJobs>;

// Throws Error, `invalid` or `limit`, if the command can't be carried out on any database.
void check(const Command& command);
bool is_valid(const Command& command);  // Whether it passes that check.

// The requests to send, in order and with no other between them. The last one's Result is the transaction's.
// Throws Error if it is invalid or too large.
std::vector<Command> in_parts(Commit&& commit);
bool needs_parts(std::span<const Update> updates);

bool asks_for_berth(const Command& command);
// Such commands go first under overload.
bool frees_locks(const Command& command);
bool frees_every_lock(const Command& command);  // Also as part of a Batch or a Commit.

// Those of an Update, an Atomic, a Batch or a Commit, in order, but not of its parts.
std::span<const Update> updates_of(const Command& command);
size_t conditions_in(const Command& command);  // With guesses.
size_t locks_in(const Command& command);       // How many lock calls it tests.
size_t grants_in(const Command& command);      // Those that get a fencing number.

// The keys that a command may change, as spans that don't overlap. Accepts unchecked commands.
std::vector<Span> spans_written(const Command& command);

}  // namespace larch

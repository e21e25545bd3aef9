#pragma once

#include <chrono>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "base/time.h"
#include "tree/operations.h"

// What a session sends through the log. Each comment names the fields of Result that are set.
namespace larch {

inline constexpr Duration kSessionLease = 10s;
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
  LARCH_FIELDS(names, mode, timeout)
};
// Takes one from the count of every name. A name that isn't held is passed over.
struct Unlock {
  std::vector<Key> names;
  LockMode mode = LockMode::exclusive;
  LARCH_FIELDS(names, mode)
};
struct UnlockAll {
  LARCH_FIELDS()
};
// Has every replica keep the database as it is now. `number`: the ViewId, for Page.
struct OpenView {
  LARCH_FIELDS()
};
struct CloseView {
  ViewId view;
  LARCH_FIELDS(view)
};
struct CloseSession {
  LARCH_FIELDS()
};
// The session's last grant had its `flag` set, but the caller had given up, so the next holder is told too.
// It must come before the session's next lock, unlock or close.
struct PassOnWarning {
  LARCH_FIELDS()
};

// The same for an earlier exclusive grant, of which these names are still held. Send nothing behind it until
// it is answered, or an heir might be told of its grant with no warning.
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

using Command = std::variant<Update, Merge, Atomic, Lock, Unlock, UnlockAll, OpenView, CloseView,
                             CloseSession, PassOnWarning, Batch, RestoreWarning>;

// Throws Error, `invalid` or `limit`, if the command can't be carried out on any database.
void check(const Command& command);
bool is_valid(const Command& command);  // Whether it passes that check.

// Such commands go first under overload.
bool frees_locks(const Command& command);

// Those of an Update, an Atomic or a Batch, in order.
std::span<const Update> updates_of(const Command& command);
size_t conditions_in(const Command& command);

// The keys that a command may change, as spans that don't overlap. Accepts unchecked commands.
std::vector<Span> spans_written(const Command& command);

}  // namespace larch

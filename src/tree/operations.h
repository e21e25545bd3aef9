#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/id.h"
#include "base/time.h"
#include "tree/key.h"
#include "tree/nodes.h"
#include "tree/provenance.h"
#include "tree/status.h"
#include "tree/transaction/forecast.h"

// The primitives on the tree, and what they answer. Each comment names the fields of Result that are set.
namespace larch {

inline constexpr uint32_t kMaxPageNodes = 16384;
inline constexpr size_t kPageBytes = 256 << 10;  // A page ends with the node that passes this.
inline constexpr size_t kMaxAtomicSteps = 4096;  // Conditions and updates together.
inline constexpr size_t kMaxAtomicBytes = 2 << 20;

struct Result {
  Status status = Status::ok;
  std::optional<std::string> value;  // On failure, a message that names the cause.
  uint64_t number = 0;
  bool flag = false;
  Key key;
  Nodes nodes;
  LARCH_FIELDS(status, value, number, flag, key, nodes)
  LARCH_ADDED_FIELDS()

  Provenance provenance;  // Of a read's answer. It is neither encoded nor compared.

  static Result failure(Status status, std::string message) { return {status, std::move(message)}; }
  bool ok() const { return status == Status::ok; }
  bool operator==(const Result& other) const {
    return status == other.status && value == other.value && number == other.number && flag == other.flag &&
           key == other.key && nodes == other.nodes;
  }
};

// `value`, if the node has one.
struct Get {
  Key key;
  LARCH_FIELDS(key)
};
// `number`: 0, 1, 10 or 11.
struct Data {
  Key key;
  LARCH_FIELDS(key)
};
// `key`: the next sibling, or empty at the end. The last subscript may be "". A bare name steps through the
// names of globals, and the empty key gives the first or last of them.
struct Order {
  Key key;
  bool reverse = false;
  LARCH_FIELDS(key, reverse)
};
// `key` and `value`: the next node with a value in the same global. The key is empty at the end.
struct Query {
  Key key;
  bool reverse = false;
  LARCH_FIELDS(key, reverse)
};

enum class Scope : uint8_t {
  children,  // Each child, whether or not it has a value itself.
  subtree,   // Each node with a value, the root included.
};
constexpr Scope last_value(Scope /*any*/) { return Scope::subtree; }

// `nodes`, all of one instant; `flag` if more may follow, and then `key` is the next page's `after`.
struct Page {
  Key root;  // Empty for the whole database.
  Scope scope = Scope::subtree;
  Key after;  // Empty to start at the first node, or in reverse the last.
  bool reverse = false;
  bool values = true;
  uint32_t limit = kMaxPageNodes;
  ViewId view;  // None reads live data.
  LARCH_FIELDS(root, scope, after, reverse, values, limit, view)
  LARCH_ADDED_FIELDS()
  bool operator==(const Page&) const = default;
};

inline constexpr size_t kMaxClaimedSpans = 256;  // Of each kind.
inline constexpr size_t kMaxClaimedReads = 256;
inline constexpr size_t kMaxClaimedLocks = 64;
inline constexpr Duration kLongestClaim = 1500ms;

struct ClaimedLock {
  Key name;
  bool is_shared = false;
  bool waits = true;      // Else its holder is no reason to put off the turn.
  bool is_brief = false;  // Its commit is expected to free it again.
  Duration patience{};    // Only from M processes of 0.10.0: what is left of its timeout.
  LARCH_OPEN_FIELDS(name, is_shared, waits, is_brief, patience)
};

// Waits for a transaction's turn, and then keeps other sessions from writing in `reads` until this one
// writes, claims again, or `hold` has passed, except while it waits for a lock. So an empty one ends the
// last. Only the leader knows of it, and safety never rests on it. `value`: an encoded wire::Claimed.
struct Claim {
  std::vector<Span> reads;
  std::vector<Span> writes;
  std::string questions;  // A ReadList, whose answers come with the turn.
  Duration hold{};
  bool takes_uncommitted = false;  // They may be answered from writes that are logged, but may yet be lost.
  std::vector<ClaimedLock> locks;  // The turn waits briefly for their holders, and keeps them free.

  // A run's turn may overlap those of other runs, if it reads none of their `writes`.
  bool is_of_run = false;
  bool starts_early = false;        // It may overlap earlier turns, and not only later ones.
  std::vector<Forecast> forecasts;  // Further nodes that it reads and writes.
  // With these it is only a question, and leaves any turn alone. `flag`: the leader of that point's term is
  // sure that nobody has written there since. `number`: 1, unless 0.8.0 has taken it for an empty claim.
  LogPoint since;
  std::vector<Span> unwritten;
  // That of its run's last turn, which was lost. It goes back there.
  Since<6, uint64_t> place;
  Duration expected{};  // The turn may be skipped once it has kept a finished one waiting for so long.
  LARCH_OPEN_FIELDS(reads, writes, questions, hold, takes_uncommitted, locks, is_of_run, starts_early,
                    forecasts, since, unwritten, place, expected)
};

// A run's read. If the agent's cache can't answer it, a stale copy may, with `provenance.is_guess`.
struct Guess {
  std::variant<Get, Data, Order, Query> read;
  bool wants_lease = false;      // The agent may also fetch the range, for later reads.
  bool expects_nothing = false;  // It guesses that no node is there, whatever its stale copies say.
  // If it has no guess and fetches the range, it answers at once, with only `flag` set.
  bool can_be_put_off = false;
  LARCH_OPEN_FIELDS(read, wants_lease, expects_nothing, can_be_put_off)
};

using Read = std::variant<Get, Data, Order, Query, Page, Claim, Guess>;
inline bool is_plain(const Read& read) {
  return !std::holds_alternative<Claim>(read) && !std::holds_alternative<Guess>(read);
}

struct Set {
  Key key;
  std::string value;
  LARCH_FIELDS(key, value)
};
struct SetPiece {
  Key key;
  std::string value;
  std::string delimiter;
  int64_t first = 1;
  int64_t last = 1;
  LARCH_FIELDS(key, value, delimiter, first, last)
};
struct SetExtract {
  Key key;
  std::string value;
  int64_t first = 1;
  int64_t last = 1;
  LARCH_FIELDS(key, value, first, last)
};
// `value`: the sum.
struct Increment {
  Key key;
  std::string by = "1";
  LARCH_FIELDS(key, by)
};
struct Kill {
  Key key;
  LARCH_FIELDS(key)
};
struct Zkill {
  Key key;
  LARCH_FIELDS(key)
};

using Update = std::variant<Set, SetPiece, SetExtract, Increment, Kill, Zkill>;

struct Merge {
  Key destination;
  Key source;
  LARCH_FIELDS(destination, source)
};

enum class Test : uint8_t {
  equals,
  has_value,
  no_value,
  exists,       // $DATA is not 0.
  absent,       // It is 0.
  same_answer,  // Only in entries from before state format 6.
  // Only in guesses. See test_of().
  data_gives,
  order_gives,
  order_back_gives,
  query_gives,
  query_back_gives,
};
constexpr Test last_value(Test /*any*/) { return Test::query_back_gives; }

struct Condition {
  Key key;
  Test test = Test::equals;
  std::string value;
  LARCH_FIELDS(key, test, value)
};

// Applies every update, in order, if every condition holds, and else none.
// `nodes`: the sum of each Increment, in order. With `condition_failed`, `number` is the condition's
// position.
struct Atomic {
  std::vector<Condition> conditions;
  std::vector<Update> updates;
  LARCH_FIELDS(conditions, updates)
};

// Each throws Error, `invalid` or `limit`, if the request can't be carried out on any database.
// They accept any bytes. Their messages hold no value or subscript.
void check(const Read& read);
void check(const Update& update);
void check(const Merge& merge);
void check(const Atomic& atomic);
void check(const Condition& condition);
void check_node(std::string_view key);  // Given as Key::bytes.
void check_value(std::string_view value);
// Laxer than a node's key: a subscript may be empty, and the name may be a local_lock_name().
void check_lock_name(const Key& name);
// The name, for Key::of, of a lock that M writes without a caret. It names no global.
std::string local_lock_name(std::string_view name);
inline constexpr char kLocalLockMark = '$';

const Key& key_of(const Update& update);
size_t bytes_of(const Update& update);  // Of its key and arguments, as limits count them.
inline bool removes(const Update& update) {
  return std::holds_alternative<Kill>(update) || std::holds_alternative<Zkill>(update);
}
// The keys that an update may change. Accepts unchecked updates.
Span span_of(const Update& update);

// How an Increment adds. Before state format 4, a sum that was not exact was refused.
enum class Sums : uint8_t { drop_fractions, exact };

// What any update but a Kill leaves in its node. Throws Error (`limit`) if that can't be stored.
std::optional<std::string> updated_value(const Update& update, std::optional<std::string_view> old_value,
                                         Sums sums = Sums::drop_fractions);
// False where updated_value() ignores the old value, so that the caller need not read it.
bool needs_old_value(const Update& update);

}  // namespace larch

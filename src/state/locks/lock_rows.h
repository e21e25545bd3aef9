#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "state/ledger.h"
#include "state/locks/ruling.h"

// All that is replicated of the locks. These structs are the stored format.
namespace larch::state {

// Why a session lost all its locks.
enum class Freeing : uint8_t { unlocked, closed, expired };
constexpr Freeing last_value(Freeing /*any*/) { return Freeing::expired; }

// Of two marks on a name and its ancestors, the one with the later sequence rules.
using Sequence = Id<struct SequenceTag>;

struct LockCounters {
  Ticket last_ticket;
  Fence last_fence;
  LARCH_FIELDS(last_ticket, last_fence)
  bool operator==(const LockCounters&) const = default;
};

// A session may lock again while the holds that it dropped together are still being removed.
struct HolderKey {
  SessionId session;
  uint64_t generation = 0;
  LARCH_FIELDS(session, generation)
  auto operator<=>(const HolderKey&) const = default;
};
struct Ending {
  Freeing why = Freeing::unlocked;
  Sequence sequence;  // Of the marks that its holds leave.
  LARCH_FIELDS(why, sequence)
};

struct NameInMode {
  LockMode mode = LockMode::exclusive;
  std::string bytes;
  LARCH_FIELDS(mode, bytes)
  auto operator<=>(const NameInMode&) const = default;
};
struct HoldKey {
  HolderKey holder;
  NameInMode name;
  LARCH_FIELDS(holder, name)
};
struct HoldRow {
  uint32_t count = 0;
  bool clears_warning = false;  // Unless it ends by expiry, since its program was given that warning.
  ClusterTime since{};
  Fence fence;
  LARCH_FIELDS(count, clears_warning, since, fence)
};

struct WaitRow {
  WaitId id;
  std::vector<Key> names;  // Sorted, with repeats.
  LockMode mode = LockMode::exclusive;
  ClusterTime since{};
  std::optional<ClusterTime> deadline;
  uint32_t position = 0;  // It stands in the queue of that one of its names,
  Ticket ticket;          // with this place.
  bool is_excused = false;
  std::optional<Ticket> insists_after;  // It holds up waits with later tickets.
  bool is_doubted = false;  // An earlier leader may have told it that it has the lock, so it can't time out.
  bool only_reserves = false;  // Of those later waits, it lets the ones for its names' descendants pass.
  Since<9, bool> is_for_berth;
  LARCH_FIELDS(id, names, mode, since, deadline, position, ticket, is_excused, insists_after, is_doubted,
               only_reserves)
  LARCH_ADDED_FIELDS(is_for_berth)
};

struct BerthRow {
  std::vector<Key> names;  // As its wait had them,
  Ticket ticket;           // and its place.
  ClusterTime since{};
  LARCH_OPEN_FIELDS(names, ticket, since)
};

// It speaks for its name's subtree, but for the parts that have later marks.
struct Mark {
  Sequence sequence;
  bool warns = false;
  LARCH_FIELDS(sequence, warns)
};

struct LockRows {
  static LockRows read(const Rows& rows);
  // For a table that is handed over by an older format, whose counters and marks are stored already.
  void write_the_rest(Ledger& ledger) const;

  LockCounters counters;
  std::vector<std::pair<HoldKey, HoldRow>> holds;
  std::vector<std::pair<HolderKey, Ending>> endings;
  std::vector<WaitRow> waits;
  std::vector<std::pair<NameInMode, Mark>> marks;
  Sequence last_sequence;
  std::vector<std::pair<SessionId, BerthRow>> berths;
};

}  // namespace larch::state

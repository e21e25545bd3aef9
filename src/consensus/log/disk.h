#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/id.h"
#include "consensus/members/membership.h"
#include "consensus/members/roll.h"

// What Raft keeps on disk, and what it asks of the disk.
namespace larch::consensus {

// Immutable bytes, shared by the log, the disk thread, messages and the state machine. Encodes as a string.
class Payload {
 public:
  Payload() = default;
  explicit Payload(std::string bytes) : bytes_(std::make_shared<const std::string>(std::move(bytes))) {}

  std::string_view view() const { return bytes_ ? std::string_view(*bytes_) : std::string_view(); }
  size_t size() const { return view().size(); }
  bool empty() const { return view().empty(); }
  bool operator==(const Payload& other) const { return view() == other.view(); }

  void fields(auto visit) const { visit(view()); }
  // Only for the decoder, which gets a fresh string to fill.
  void fields(auto visit) {
    auto fresh = std::make_shared<std::string>();
    bytes_ = fresh;
    visit(*fresh);
  }

 private:
  std::shared_ptr<const std::string> bytes_;
};

// Names one entry, and so the whole log up to it.
struct EntryId {
  Index index;
  Term term;
  LARCH_FIELDS(index, term)
  bool operator==(const EntryId&) const = default;
};

struct Entry {
  Index index;
  Term term;
  Payload payload;  // Empty in Raft's own entries, which only move the state machine's bookmark.
  std::optional<Membership> membership;
  LARCH_FIELDS(index, term, payload, membership)
  LARCH_ADDED_FIELDS()
  bool operator==(const Entry&) const = default;

  EntryId id() const { return {index, term}; }
};

struct HardState {
  Term term;
  ServerId vote;
  bool known_bad = false;    // This disk lost data and has not caught up since.
  EntryId committed;         // As far as the server knew.
  Term promotion;            // The latest that this server has heard of.
  Term unused;               // Formats 6 and 7 may have one.
  bool is_removed = false;   // As in Raft's Report.
  bool keeps_fence = false;  // It is known_bad only for the entries that it has given up. From format 9.
  LARCH_FIELDS(term, vote, known_bad)
  LARCH_ADDED_FIELDS(committed.index, committed.term, promotion, unused, is_removed, keeps_fence)
  bool operator==(const HardState&) const = default;
};

// What Raft needs to carry on from a store. All zero for an empty store.
struct SnapshotPosition {
  Index index;
  Term term;
  Membership membership;
  LARCH_FIELDS(index, term, membership)
  LARCH_ADDED_FIELDS()
  bool operator==(const SnapshotPosition&) const = default;
};

// What a server can't vote or stand without, and the log may have dropped. So it is kept beside the store.
struct Roster {
  SnapshotPosition position;  // Any since the members last changed.
  uint64_t origin = 0;        // Standing::origin, which Raft leaves to its host.
  LARCH_FIELDS(position, origin)
};

// A request that an agent sent straight to a follower, in case the leader is lost before it commits.
struct Deposit {
  SessionId session;
  RequestNumber number;
  Payload input;
  uint64_t serial = 0;  // Counts this server's deposits in one escrow.
  LARCH_FIELDS(session, number, input, serial)
  LARCH_ADDED_FIELDS()
  bool operator==(const Deposit&) const = default;
};

// Names the last deposit that a server took.
struct DepositMark {
  EscrowId escrow;
  uint64_t serial = 0;
  LARCH_FIELDS(escrow, serial)
  auto operator<=>(const DepositMark&) const = default;
};

struct Deposits {
  DepositMark last;
  std::vector<Deposit> kept;  // In the order taken. The rest have been committed, or never can be.
  LARCH_FIELDS(last, kept)
  bool operator==(const Deposits&) const = default;
};

// An operator's word that the cluster is to go on with the disks of these servers.
struct Forcing {
  // All must vote, so that the winner has the best log and every deposit among them. Each must still hold the
  // forcing, or it may have taken part in a commit since, or have another disk than the operator was shown.
  std::vector<ServerId> present;
  Term term;  // Beyond any that the other servers may have reached. Zero if there is no forcing.
  LARCH_FIELDS(present, term)
  bool operator==(const Forcing&) const = default;
};

// How a server's log differs from the history that a promotion, or a forced election, went on with.
struct Parting {
  Term promotion;  // The latest that the server has heard of.
  uint64_t epoch = 0;
  Index kept;                   // Both have the entries up to here.
  bool is_exact = false;        // That history has none of the server's later writes.
  bool loses_deposits = false;  // Those of this server did not go with a vote.
  Term forced;                  // Of that election, if it was no promotion.
  Index committed;              // As far as the server knew.
  ServerId unused_leader;       // 0.9.0 wrote these two.
  std::string unused_address;
  bool is_removed = false;  // The server is no member.
  Term own_epoch;           // These two name, by their terms, the server's epoch and the one that it lacks.
  Term next_epoch;
  Term last_term;                    // Of its entries and deposits.
  Since<9, bool> keeps_fence{};      // As in a HardState, once it has parted.
  Since<9, AllReplayed> replayed{};  // If known, that history has none of its later writes but these.
  LARCH_OPEN_FIELDS(promotion, epoch, kept, is_exact, loses_deposits, forced, committed, unused_leader,
                    unused_address, is_removed, own_epoch, next_epoch, last_term, keeps_fence, replayed)

  Term term() const { return forced ? forced : promotion; }
  std::string_view cause() const { return forced ? "forced election" : "promotion"; }
};

// What a server that elected an epoch's first leader holds beyond the entry at which the epoch begins. It
// can't restart to list that, since its vote would then be lost.
struct Tail {
  Parting parting;
  Index last;
  std::vector<Deposit> deposits;
};

// What a disk held when its server last answered for it.
struct Promises {
  Term term;
  ServerId vote;
  EntryId last;
  DepositMark deposited;
  bool operator==(const Promises&) const = default;
};

// Kept beside the witness, verified or not, so that no copy of a disk can bring a forcing back. It outlasts a
// restart only on a disk that keeps these promises.
struct HeldForcing {
  Forcing forcing;
  Promises disk;
  bool operator==(const HeldForcing&) const = default;
};

// The promises that a verified server has made. It is kept outside the data folder, is never synced, and
// must not outlive the machine's boot.
struct Witness {
  Term term;
  ServerId vote;
  EntryId last;
  DepositMark deposited;
  Index committed;  // Every leader of `term` or later must have the log up to here.
  Admission admission;
  Roll roll;
  LARCH_FIELDS(term, vote, last, deposited, committed, admission, roll)
  bool operator==(const Witness&) const = default;

  Promises promises() const { return {term, vote, last, deposited}; }
};

// The disk takes batches in order, and the steps of each in the order of these fields. Several batches may
// share one sync. A crash may keep any prefix of the steps, but never a later step without an earlier one.
struct WriteBatch {
  uint64_t sequence = 0;     // Rises by one. Raft::on_written takes it once every step is done and synced.
  std::optional<Tail> tail;  // To be listed. The entries are in earlier batches.
  std::optional<Roster> roster;  // An arbiter's, which has no store to take the place of dropped entries.
  std::optional<HardState> hard_state;
  std::optional<Deposits> deposits;  // In place of the earlier ones.
  // Drop the whole log. The next entry follows this one.
  std::optional<EntryId> restart_after;
  // Consecutive. If the log already has the first one's index, it is cut off from there in the same step.
  std::vector<Entry> entries;
  // Entries up to this one are no longer needed. The disk may drop them late, or keep some.
  std::optional<EntryId> discard_through;
  // Both are written after the sync, and before on_written. Of batches that share a sync, the last is enough.
  HeldForcing forcing;
  std::optional<Witness> witness;
};

// The first write to each founding server's empty folder. A cluster has at least two voters.
WriteBatch formation(const Membership& founders);

using LoadId = Id<struct LoadTag>;

// Read these entries, all of which are in completed writes. If some have been dropped or replaced since,
// any prefix of what is there now will do, even an empty one.
struct Load {
  LoadId tag;
  Index first;
  Index last;  // Inclusive.
};

// What a starting server found. Everything in it must be durable: sync what was read before starting Raft.
struct Recovered {
  struct Summary {
    Term term;
    uint32_t payload_bytes = 0;
    uint32_t checksum = 0;  // Of the payload, and never zero.

    static Summary of(const Entry& entry);
  };

  HardState hard_state;
  Deposits deposits;
  EntryId start;                   // The entry before the first one in the log; zero if none was dropped.
  std::vector<Summary> entries;    // Filled by add().
  std::vector<Entry> memberships;  // Filled by add().
  SnapshotPosition store;          // From the store's bookmark. It may be ahead of the log.
  std::optional<Witness> witness;  // Only one written during this boot.
  HeldForcing forcing;             // Likewise.
  bool known_bad = false;          // The folder was empty, or damage made the server throw something away.
  // The log can't make the store again. `store` is then any position of the lost one, with its last members.
  bool store_is_lost = false;

  // Call with each entry of the log, in order.
  void add(const Entry& entry);
  Index last() const { return start.index + entries.size(); }
};

// A disk that ends so has listed its deposits, and its entries after `after`, as far as they were lost.
struct Listed {
  uint64_t epoch = 0;
  Index after;
  EntryId last;
  DepositMark deposited;
  LARCH_OPEN_FIELDS(epoch, after, last, deposited)
  bool operator==(const Listed&) const = default;

  static Listed in(const Recovered& disk, uint64_t epoch, Index after) {
    return {epoch,
            after,
            {disk.last(), disk.entries.empty() ? disk.start.term : disk.entries.back().term},
            disk.deposits.last};
  }
};

// The write that leaves a disk's log only what it shares with the other history. `last_kept` is its entry at
// `parting.kept`, if it has that.
WriteBatch cut_for(const Parting& parting, const Recovered& disk, std::vector<Entry> last_kept);

}  // namespace larch::consensus

#pragma once

#include <variant>

#include "base/time.h"
#include "consensus/log/disk.h"

// Between Raft peers. Messages may be lost, repeated, delayed or reordered.
namespace larch::consensus {

// Random, and new at each start of a server.
using Nonce = Id<struct NonceTag>;

// How far a server's disk can be trusted to hold all that it ever promised.
enum class Trust { verified, unverified, known_bad };
constexpr Trust last_value(Trust /*tag*/) { return Trust::known_bad; }

// A log and a vote count whatever the state of the store beside them. One that is `flawed` has a bad block,
// which nothing has needed yet. One that is `absent` applies nothing until a copy has replaced it.
enum class StoreHealth { sound, flawed, absent };
constexpr StoreHealth last_value(StoreHealth /*tag*/) { return StoreHealth::absent; }

// A `poll` is a pre-vote: it changes nobody's term. In a `transfer` the leader has given up its lease.
enum class Ballot { poll, election, transfer };
constexpr Ballot last_value(Ballot /*tag*/) { return Ballot::transfer; }

struct VoteRequest {
  Ballot ballot = Ballot::poll;
  Term term;  // The one to be won.
  EntryId last;
  LARCH_OPEN_FIELDS(ballot, term, last)
};
struct VoteReply {
  Ballot ballot = Ballot::poll;
  Term term;        // As in the request.
  Nonce candidate;  // A vote is for one start: the next may have a shorter log.
  bool granted = false;
  // These two come with a granted vote in an election.
  Duration since_leases{};  // Every lease that rested on this voter ended at least this long ago.
  Deposits deposits;        // Those that the candidate's log may lack.
  bool unused = false;      // Release 0.9.0 may set it.
  // No log that ends before this may win. A replica names its last commit, since its later entries may have
  // reached no voter's disk, and it can't stand with them.
  EntryId holds;
  EntryId committed;  // As far as the voter knows.
  LARCH_OPEN_FIELDS(ballot, term, candidate, granted, since_leases, deposits, unused, holds, committed)
};

// The leader's word that the start with this nonce is verified once it holds the log up to `through`.
struct Voucher {
  Nonce nonce;
  Index through;
  LARCH_OPEN_FIELDS(nonce, through)
};

// How far the voters that have stores hold the log.
struct Stored {
  Index by_enough;  // Enough::to_outlast.
  Index by_all;
  LARCH_OPEN_FIELDS(by_enough, by_all)
};

// Without entries it is a heartbeat.
struct Append {
  EntryId previous;
  std::vector<Entry> entries;
  Index commit;
  Duration sent{};      // On the leader's clock.
  bool oldest = false;  // The leader has nothing before `previous`: who lacks that needs a snapshot.
  std::optional<Voucher> voucher;
  uint32_t checksum = 0;  // Of the payload of `previous`. Zero if the leader has dropped that.
  StoreHealth store = StoreHealth::sound;    // No other is worth copying.
  std::optional<Role> role;                  // The receiver's, which its log may not show yet.
  Stored stored;                             // To an arbiter, or a server with a flawed store.
  std::optional<SnapshotPosition> earliest;  // With `oldest`, or to a tiebreaker. Not before `previous`.
  std::optional<Epochs> epochs;              // To a fenced server, which is to give up what they have lost.
  AllReplayed replayed;                      // By the last of those.
  LARCH_OPEN_FIELDS(previous, entries, commit, sent, oldest, voucher, checksum, store, role, stored, earliest,
                    epochs, replayed)
};

// A heartbeat that says nothing of the log, so that it may pass entries which are slow to arrive.
struct Beat {
  Duration sent{};  // As in an Append.
  LARCH_OPEN_FIELDS(sent)
};

struct Mismatch {
  Index refused;  // The Append's `previous`.
  EntryId hint;   // The follower's nearest entry that could still match.
  LARCH_OPEN_FIELDS(refused, hint)
};
struct AppendReply {
  Index accepted;   // The log matches the leader's up to here,
  Index synced;     // and is on disk up to here.
  Duration sent{};  // The latest `sent` heard. The follower votes for nobody for a while after it.
  std::optional<Mismatch> mismatch;
  bool short_of_space = false;
  Index applied;
  uint32_t checksum = 0;  // Of the entry at `synced`, or zero if the log begins after it.
  ServerId poller;        // A verified one that has polled this follower since its last reply.
  bool disk_hangs = false;
  StoreHealth store = StoreHealth::sound;
  bool is_fenced = false;            // Or behind a forced election. Either way it wants the epochs.
  bool is_overfull = false;          // An arbiter, with log that no second site has.
  bool grants = false;               // Its term is on disk, so this counts towards a site lease.
  bool missed_no_promotion = false;  // As in a Report.
  bool ran_since_serving = false;    // So no promotion has found it off.
  bool keeps_fence = false;          // As in a HardState.
  LARCH_OPEN_FIELDS(accepted, synced, sent, mismatch, short_of_space, applied, checksum, poller, disk_hangs,
                    store, is_fenced, is_overfull, grants, missed_no_promotion, ran_since_serving,
                    keeps_fence)
};

// The leader asks the receiver to take over.
struct TakeOver {
  LARCH_OPEN_FIELDS()
};

// For a server that calls, though a committed entry has removed it. No leader speaks to it any more.
struct Dismissal {
  EntryId committed;
  Term promotion;
  Epochs epochs;
  LARCH_OPEN_FIELDS(committed, promotion, epochs)
};

struct Message {
  ServerId from;
  ServerId to;
  Term term;  // The sender's.
  Nonce nonce;
  Trust trust = Trust::verified;
  std::string address;  // The sender's, in requests: the receiver might not know it.
  std::variant<Append, AppendReply, VoteRequest, VoteReply, TakeOver, Beat> body;
  Admission admission;  // The sender's. It is verified only if the receiver's roll admits that.
  Roll roll;
  Term forced;     // Of the forcing that the sender holds, if any.
  Term promotion;  // The latest that the sender has heard of.
  LARCH_OPEN_FIELDS(from, to, term, nonce, trust, address, body, admission, roll, forced, promotion)
};

}  // namespace larch::consensus

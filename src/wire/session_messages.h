#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "wire/busy_counters.h"
#include "wire/commands.h"
#include "wire/grain.h"

namespace larch {
class Rights;
}

// Between a client and the leader, with the agent as relay. The agent writes its own name for the client's
// connection into `route`, and the answer echoes it; clients leave it zero.
//
// A session has in flight either one Reads or a run of Requests, never both, and nothing behind a Lock.
// That alone keeps its order, so neither agent nor server has to.
//
// Open, Request, Cancel and Ping are logged as they are. An earlier release drops a field that they gain, so
// whatever must not be ignored is a new Command.
namespace larch::wire {

inline constexpr size_t kRequestWindow = 64;  // Unanswered Requests of one session.
inline constexpr size_t kMaxReadsInMessage = 256;
inline constexpr size_t kMaxSessionsInPing = 16384;
// A reply with more bytes of sums than this counts against the servers' budget until it is confirmed.
inline constexpr size_t kLargeReplyBytes = 256;

using Route = Id<struct RouteTag>;
using RangeId = Id<struct RangeTag>;
using SubscriptionId = Id<struct SubscriptionTag>;  // An agent's name for it. See news_messages.h.
// The tags that pair a message with its answer.
using ReadsId = Id<struct ReadsTag>;
using PingId = Id<struct PingTag>;

struct Credentials {
  SessionId id;
  uint64_t secret = 0;
  LARCH_FIELDS(id, secret)
  bool operator==(const Credentials&) const = default;
};

// For operators only. Each text is at most kMaxOwnerText bytes.
inline constexpr size_t kMaxOwnerText = 255;
inline constexpr size_t kMaxLabelBytes = 64;
using CertificateHash = uint64_t;  // Of its name.

struct Owner {
  std::string machine;
  uint32_t process = 0;
  std::string user;
  std::string program;
  std::string release;                    // Of the library, which fills it in.
  Since<8, std::string> label;            // Whom it works for now, in its program's words. Any bytes.
  Since<9, CertificateHash> certificate;  // Of the agent that opened it. The leader fills it in.
  Since<9, uint32_t> account;             // Its user's id, by the kernel's word to the agent. Root's is none.
  LARCH_FIELDS(machine, process, user, program)
  LARCH_ADDED_FIELDS(release, label, certificate, account)
};

struct JobInfo {
  uint32_t job = 0;
  Owner owner;
  Duration age{};
  uint64_t locks = 0;       // Beside its number.
  bool is_waiting = false;  // For a lock.
  LARCH_OPEN_FIELDS(job, owner, age, locks, is_waiting)
};
// How many of each JobSignal a session has ever been sent.
struct SignalCounts {
  uint64_t interrupts = 0;
  uint64_t stops = 0;
  LARCH_FIELDS(interrupts, stops)
  bool operator==(const SignalCounts&) const = default;
};

// The client draws the nonce and the secret at random. A repeat gets the same session, and renews it.
struct Open {
  Route route;
  uint64_t nonce = 0;
  uint64_t secret = 0;
  Owner owner;
  Since<8, bool> takes_signals;    // As in a Ping.
  Since<8, bool> wants_reprieves;  // See SessionTable::reprieve().
  LARCH_FIELDS(route, nonce, secret, owner)
  LARCH_ADDED_FIELDS(takes_signals, wants_reprieves)
};
struct Opened {
  Route route;
  uint64_t nonce = 0;
  Status status = Status::ok;
  SessionId session;
  Since<8, ClockStamp> stamp;                     // As in a Reply.
  Since<8, std::chrono::microseconds> logged_at;  // The date of the Open's entry, for a usage::Trail.
  Since<8, BusyCounters> busy;
  LARCH_OPEN_FIELDS(route, nonce, status, session, stamp, logged_at, busy)
};

// Which charts sessions have touched, each as a usage::Visit. Servers only log them, for the archive.
struct Visits {
  std::vector<std::string> encoded;
  LARCH_FIELDS(encoded)
  bool operator==(const Visits&) const = default;
};

// Gets exactly one Reply, unless the way to the leader breaks. After `retry` its number is still unused,
// or its lock is still waiting for a later copy of it.
struct Request {
  Route route;
  Credentials session;
  RequestNumber number;     // From 1, without gaps.
  RequestNumber confirmed;  // The client has every reply up to this one.
  Command command;
  // If that frees every lock, these hold their names. Only for the leader, which takes none to mean any name.
  std::optional<std::vector<Span>> frees;
  Since<8, std::optional<std::string>> label;  // The session's, from this request on.
  Since<8, Visits> visits;                     // Only with a CloseSession.
  LARCH_FIELDS(route, session, number, confirmed, command)
  LARCH_ADDED_FIELDS(frees, label, visits)
};
// Only confirms. Number zero counts as used, so the command is never carried out and the Reply is `invalid`.
inline Request confirmation(const Credentials& session, RequestNumber confirmed) {
  return {.session = session, .confirmed = confirmed, .command = CloseView{}};
}
inline bool is_large(const Result& reply) { return reply.nodes.packed.size() > kLargeReplyBytes; }

struct Reply {
  Route route;
  SessionId session;
  RequestNumber number;
  bool repeat = false;  // The stored reply of a request that applied earlier.
  Result result;
  LogPoint logged;                // See Fill::logged.
  Since<8, ClockStamp> stamp;     // From agents only, and only from those that pass deadlines on.
  Since<8, Duration> in_recalls;  // How long it waited for caches. Only for the log of runs.
  Since<8, Grain> grain;
  LogPoint
      floor;  // Its caller may read nothing older from now on. No write that was logged before it is later.
  Since<8, BusyCounters> busy;
  LARCH_OPEN_FIELDS(route, session, number, repeat, result, logged, stamp, in_recalls, grain, floor, busy)
};
// Its session is alive, and still at work in its turn, which is to last for that much longer. No answer.
struct KeepTurn {
  static constexpr Duration kEvery = 250ms;
  static constexpr Duration kLongestTurn = 60s;

  Credentials session;
  Duration hold{};  // No more than kLongestClaim counts.
  LARCH_OPEN_FIELDS(session, hold)
};
// Ends the wait of that Lock, if it is waiting. It has no answer but the Lock's own Reply.
struct Cancel {
  Credentials session;
  RequestNumber number;
  LARCH_FIELDS(session, number)
  LARCH_ADDED_FIELDS()
};

// An agent's wish to cache the keys around a miss.
struct FillRequest {
  Span bounds;           // The range must lie within these, and they within one global.
  std::string position;  // The first key that the agent lacked; in reverse, the keys it lacked end here.
  bool reverse = false;
  uint32_t budget = 0;  // Bytes of nodes. The server reads on from `position`, then back with what is left.
  // If not zero, checksum_of() the nodes that the agent once held for `bounds`.
  uint64_t checksum = 0;
  bool in_pieces = false;    // A fill that runs out of budget comes in pieces anyway.
  uint32_t piece_bytes = 0;  // The least in each but the last.
  uint32_t file_depth = 0;   // Subscripts above the records, between which pieces are best cut.
  std::string pursuit;       // An encoded fill::Pursuit, or nothing. With one, the bounds may be empty.
  LARCH_OPEN_FIELDS(bounds, position, reverse, budget, checksum, in_pieces, piece_bytes, file_depth, pursuit)
};
// Every node in `span`. It stays true until a Recall names it, but for the agent's own Requests.
struct Fill {
  RangeId id;  // Rising within an attachment.
  Span span;
  bool unchanged = false;  // `span` is the request's bounds and its checksum matched, so there are no nodes.
  std::string packed;      // The nodes, by fill::pack().
  // Rising keys inside `span`. Each starts a range of its own, with the next id, so that a write recalls
  // little.
  std::vector<std::string> cuts;
  // Parts of `span`, in order, that are being written. They aren't leased, and their nodes must be ignored.
  std::vector<Span> left_out;
  // The leader's last input when it sent this. The recalls for all up to that came earlier, in the same lane,
  // so whatever the agent answers from its ranges from now on is as of this point or later.
  LogPoint logged;
  // Whole subtrees that the pursuit led to, each a range with the next id. An empty one was being written.
  std::vector<Key> records;
  std::string findings;  // An encoded fill::Findings, which has their nodes.
  // Unasked, and with `unchanged`: the nodes are that recalled range's, after these writes.
  RangeId mends;
  std::vector<Update> updates;
  LARCH_OPEN_FIELDS(id, span, unchanged, packed, cuts, left_out, logged, records, findings, mends, updates)
};
uint64_t checksum_of(const Nodes& nodes);

// How new an agent's copy must be for a client that takes no lease. See cache::LeaseTable.
struct Floor {
  uint64_t fresh =
      0;           // The first of the agent's requests for a fresh position since the client's last input.
  LogPoint point;  // The latest that a reply or an answer has shown the client.
  LARCH_FIELDS(fresh, point)
};
// From a client to its agent: bring the copy up to this floor. Only the last that `wakes` is answered.
struct CatchUp {
  Floor floor;
  bool wakes = false;
  LARCH_OPEN_FIELDS(floor, wakes)
};
// The copy has reached that floor, or the agent has stopped following the log.
struct CaughtUp {
  LARCH_OPEN_FIELDS()
};

struct Reads {
  Route route;
  Credentials session;
  ReadsId tag;  // Echoed.
  bool allow_cached = false;
  std::vector<Read> reads;
  std::optional<FillRequest> fill;  // From agents only.
  // The lock call that an agent sends them behind, for the range that it locks. The leader may keep them
  // until that lock is about to be granted.
  RequestNumber for_lock;
  Since<6, bool> means_percent;  // Else ^% may be read only to learn whether the session lives, as by 0.8.0.
  std::optional<Floor> floor;  // To an agent: the reads need no lease, and may be as of any point from here.
  // From agents only: its server answers, as of that point or later. The last is as in WantNews.
  SubscriptionId subscription;
  LogPoint at_least;
  bool is_fresh = false;
  LARCH_OPEN_FIELDS(route, session, tag, allow_cached, reads, fill, for_lock, means_percent, floor,
                    subscription, at_least, is_fresh)

  // Not encoded: each server's Warden sets these.
  std::shared_ptr<const Rights> rights;
  std::pair<uint64_t, uint64_t> came_by;     // Its connection and channel.
  std::optional<std::vector<Span>> reaches;  // Nor is this: reaches_of_claim(), if that has been worked out.
};
inline bool is_for_lock(const Reads& reads) { return reads.fill && reads.for_lock; }

// Answers the first of the reads, in order, and at least one if `status` is ok. The client sends the rest
// again.
struct Answers {
  Route route;
  SessionId session;
  ReadsId tag;
  Status status = Status::ok;  // Or `retry`, or `expired` for any session that is not open.
  bool cached = false;
  std::vector<Result> results;
  std::optional<Fill> fill;     // To agents only.
  LogPoint as_of;               // The results show every input up to this one.
  bool guessed = false;         // From agents only, for a Guess.
  Since<8, ClockStamp> stamp;   // As in a Reply.
  bool is_unleased = false;     // From agents only. Later inputs than `as_of` may have been acknowledged.
  LogPoint floor;               // As in a Reply. The results show no input after this one.
  SubscriptionId subscription;  // As in the Reads. With `unavailable`, the leader must be asked instead.
  LARCH_OPEN_FIELDS(route, session, tag, status, cached, results, fill, as_of, guessed, stamp, is_unleased,
                    floor, subscription)
};
// The answers to the first of a Claim's questions.
struct Claimed {
  std::vector<Result> answers;
  std::vector<uint32_t> uncommitted;  // The positions of those that are only guesses.
  std::vector<Key> taken;             // The claim's locks that it has stopped waiting for.
  LogPoint logged;                    // The leader's last input when the turn began.
  bool is_early = false;              // It overlaps an earlier turn.
  uint64_t place = 0;                 // For Claim::place.
  bool is_crowded = false;            // The lock table has those busy, and not just a long turn.
  LARCH_OPEN_FIELDS(answers, uncommitted, taken, logged, is_early, place, is_crowded)
};

// Permits one renewal of each session. The Pong says that it has been committed.
struct Ping {
  struct Label {
    Credentials session;
    RequestNumber after;  // It is out of date once a later request has come.
    std::string text;
    LARCH_FIELDS(session, after, text)
    bool operator==(const Label&) const = default;
  };

  Route route;
  PingId tag;
  std::vector<Credentials> sessions;
  Since<8, bool> takes_signals;  // An agent that would drop them drops this too.
  Since<8, std::vector<Label>> labels;
  Since<8, Visits> visits;
  Since<9, CertificateHash> certificate;    // As in an Owner, for sessions from before that had one.
  Since<9, std::vector<Credentials>> dead;  // Their processes have ended, so they get no more reprieves.
  // From their only agent. They lose what new leaders have added to their leases.
  Since<9, std::vector<Credentials>> silent;
  LARCH_FIELDS(route, tag, sessions)
  LARCH_ADDED_FIELDS(takes_signals, labels, visits, certificate, dead, silent)

  bool has_only_notes() const { return sessions.empty() && !visits.value.encoded.empty(); }
};
struct Pong {
  struct Signals {
    SessionId session;
    SignalCounts counts;
    LARCH_FIELDS(session, counts)
  };

  Route route;
  PingId tag;                     // None if it only brings a signal.
  std::vector<SessionId> ending;  // Not renewed, by an operator's order. They live until their leases end.
  std::vector<SessionId> ended;
  std::vector<Signals> signals;                   // Of those that have had any.
  Since<8, ClockStamp> stamp;                     // As in a Reply.
  Since<8, std::chrono::microseconds> logged_at;  // As in Opened.
  LARCH_OPEN_FIELDS(route, tag, ending, ended, signals, stamp, logged_at)
};

// An agent's first message to each client.
struct Greeting {
  std::string cluster;      // Its id, from the authority's certificate.
  std::vector<Key> charts;  // The client is to note which children of these its sessions touch.
  LARCH_OPEN_FIELDS(cluster, charts)
};

// From agent to client: the way to the leader is new, so whatever is unanswered has been lost.
// The client echoes it before sending anything again. Until then the agent drops what the client sends.
struct Resend {
  LARCH_OPEN_FIELDS()
};

// To one that has waited long, from its agent or from the follower that relays it: the way to the leader
// works, so another would be no quicker. A server also echoes an agent's.
struct Alive {
  LARCH_OPEN_FIELDS()
};

// A client's first message to its agent, if it will try no other. So what that agent doesn't hear, none does.
struct OnlyAgent {
  LARCH_OPEN_FIELDS()
};

// From a client that has mapped its agent's lease table, to that agent.
struct WantCopies {
  uint64_t largest = 0;       // Bytes of one range.
  uint32_t range_layout = 0;  // Unless it is the agent's, each Copy brings its nodes.
  bool follows = false;       // Its reads mostly have a floor, so what it locks is fetched without a lease.
  LARCH_OPEN_FIELDS(largest, range_layout, follows)
};
// Where a range lies in the memory that an agent shares with its clients.
struct Extent {
  uint64_t offset = 0;
  uint32_t count = 0;  // Of nodes.
  uint32_t node_bytes = 0;
  LARCH_FIELDS(offset, count, node_bytes)
};
// From agent to client, ahead of some Answers. The client may answer reads in `span` from `nodes` while the
// table's lease lasts and that slot holds that generation.
struct Copy {
  uint32_t slot = 0;
  uint64_t generation = 0;
  Duration clock{};  // The agent's, which the client's must not be behind.
  Span span;
  Nodes nodes;
  std::optional<Extent> shared;  // Instead of `nodes`.
  uint64_t held_before = 0;      // If set, the agent had these nodes before it gave out that generation.
  bool follows = false;          // It is as of the table's position, and the lease says nothing of it.
  LARCH_OPEN_FIELDS(slot, generation, clock, span, nodes, shared, held_before, follows)
};

// From client to agent, with its pings. For metrics only.
struct CopyHits {
  uint64_t reads = 0;  // Answered from copies since the last.
  LARCH_OPEN_FIELDS(reads)
};

}  // namespace larch::wire

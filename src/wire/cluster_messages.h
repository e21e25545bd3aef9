#pragma once

#include <any>
#include <string>
#include <vector>

#include "wire/promoted.h"
#include "wire/session_messages.h"

// Between agents, servers and operators' tools.
namespace larch::wire {

// An agent's name for one of its attachments.
using Epoch = Id<struct EpochTag>;
// A follower's name for an attachment that it relays.
using ChannelId = Id<struct ChannelTag>;
using NoticeId = Id<struct NoticeTag>;
// The tags that pair a message with its answer.
using HeartbeatId = Id<struct HeartbeatTag>;
using RecallId = Id<struct RecallTag>;
using ReceiptId = Id<struct ReceiptTag>;
using CallId = Id<struct CallTag>;

struct ServerAddress {
  ServerId id;
  std::string address;  // host:port
  LARCH_OPEN_FIELDS(id, address)
  bool operator==(const ServerAddress&) const = default;
};

// A server sends this to each agent when it connects, and whenever it changes.
struct Directory {
  ServerId self;
  Term term;
  ServerId leader;  // None, if it knows of none.
  std::vector<ServerAddress> servers;
  uint64_t start = 0;  // Random, and new at each start: two processes may call themselves `self`.
  std::vector<ServerAddress> arbiters;  // They relay too, for an agent that has no other way.
  Promoted promoted;
  std::string machine;  // As in an Introduction.
  LARCH_OPEN_FIELDS(self, term, leader, servers, start, arbiters, promoted, machine)
  bool operator==(const Directory&) const = default;
};

// An agent keeps a connection to every server, and sends its clients' traffic on one of them: the one that it
// is attached through. A follower passes the attachment on to the leader. An attachment is one ordered stream
// to one leader in one term, and its ranges end with it.
struct Attach {
  // Rises with each Attach of this agent process. The first has 63 random bits, so an epoch names one
  // attachment among all agents'.
  Epoch epoch;
  Epoch gives_up;                   // An earlier epoch with this leader, whose Detached may have been lost.
  std::vector<Credentials> unused;  // Agents of 0.9.0 fill it.
  LARCH_OPEN_FIELDS(epoch, gives_up, unused)

  std::shared_ptr<const Rights> rights;  // As in Reads.
};
struct Attached {
  Epoch epoch;
  uint32_t packet_budget = 0;  // The leader's. With one, the agent too trades short waits for fewer packets.
  std::string rights;          // The agent's, for as long as the attachment lasts.
  // From a leader of release 0.9.0, which then counts on the follower to keep track of the agent's ranges.
  uint64_t ward = 0;
  Index applied;
  bool offers_news = false;  // Every server understands a Subscribe, from now on.
  LARCH_OPEN_FIELDS(epoch, packet_budget, rights, ward, applied, offers_news)
};
// From a server: it refuses or ends the attachment. From an agent: it has stopped using its ranges.
struct Detached {
  Epoch epoch;
  LARCH_OPEN_FIELDS(epoch)
};

// From the leader: for the rest of this term, attach through that server if you can. To call back an agent,
// it may also come on the leader's own connection, outside the attachment.
struct Reroute {
  ServerId through;
  LARCH_OPEN_FIELDS(through)
};

// Shows that the attachment is alive and, with `wants_lease`, renews the one lease on all its ranges.
// A lapse loses no range: the stream is ordered, so every earlier Recall arrives before the next renewal.
struct Heartbeat {
  HeartbeatId tag;
  bool wants_lease = false;
  uint64_t cache_hits = 0;  // Since the last Heartbeat, for `larch top`.
  LARCH_OPEN_FIELDS(tag, wants_lease, cache_hits)
};
struct HeartbeatReply {
  HeartbeatId tag;
  Duration lease{};            // From the sending of the Heartbeat, already shortened for drift. May be zero.
  LogPoint logged;             // See Fill::logged.
  Since<8, ClockStamp> stamp;  // Only once every later leader is sure to heed deadlines too.
  LARCH_OPEN_FIELDS(tag, lease, logged, stamp)
};

// The agent must stop answering from these ranges and then send Recalled, even if it knows none of them.
struct Recall {
  RecallId tag;  // Rising. Zero wants no answer, since the lease has lapsed.
  bool all = false;
  std::vector<RangeId> ranges;
  LARCH_OPEN_FIELDS(tag, all, ranges)
};
struct Recalled {
  RecallId tag;             // Covers the earlier ones too.
  bool ends_lease = false;  // The agent has ended its lease, and awaits no renewal.
  bool all = false;         // As in the Recall. A follower of release 0.9.0 goes by it.
  LARCH_OPEN_FIELDS(tag, ends_lease, all)
};
// The agent has dropped these ranges of its own accord.
struct Release {
  std::vector<RangeId> ranges;
  SubscriptionId subscription;  // None, if they were leased.
  LARCH_OPEN_FIELDS(ranges, subscription)
};

// From the leader: a request is safe once this leader and all these followers give a Receipt for it.
struct Escrow {
  EscrowId id;                    // None: there is no escrow until further notice.
  std::vector<uint64_t> keepers;  // Each one's Directory::start.
  LARCH_OPEN_FIELDS(id, keepers)
};
// In place of the Request, on the attachment. It gets a Reply in any case, and perhaps a Receipt before that.
struct Escrowed {
  EscrowId escrow;
  ReceiptId tag;  // Never used twice by one agent process.
  Request request;
  LARCH_OPEN_FIELDS(escrow, tag, request)
};
// The same, straight to each keeper. It gets a Receipt or nothing.
struct Deposit {
  Escrowed copy;
  LARCH_OPEN_FIELDS(copy)
};
struct Receipt {
  Route route;
  SessionId session;
  RequestNumber number;
  ReceiptId tag;
  std::optional<Result> result;  // From the leader, unless the Reply will be a plain success.
  LogPoint logged;               // From the leader. See Fill::logged.
  // Only for a write, as CallMarks. It may be told if the first has all of the second.
  std::vector<uint32_t> calls_logged;  // From the leader.
  std::vector<uint32_t> writes_ahead;  // From a keeper: other sessions', which a replay would put first.
  Since<8, Duration> in_recalls;       // From the leader, as in a Reply.
  LogPoint floor;                      // Likewise.
  LARCH_OPEN_FIELDS(route, session, number, tag, result, logged, calls_logged, writes_ahead, in_recalls,
                    floor)
};
inline Receipt receipt_for(const Escrowed& escrowed) {
  return {escrowed.request.route, escrowed.request.session.id, escrowed.request.number, escrowed.tag};
}

// The rights by a leader's store, once that had all of earlier terms. Other stores may lag, and arbiters
// have none.
struct RightsInForce {
  struct Duty {
    std::string certificate;
    std::string rights;
    LARCH_OPEN_FIELDS(certificate, rights)
  };

  Term term;
  uint64_t changes = 0;  // Agents' too.
  std::vector<Duty> operators;
  std::vector<Duty> agents;  // From format 9, so that no promotion gives a right back.
  LARCH_OPEN_FIELDS(term, changes, operators, agents)

  std::pair<Term, uint64_t> version() const { return {term, changes}; }
};
// The first message each way on a connection that one server opens to another for Raft. It is repeated
// whenever it changes.
struct PeerHello {
  ServerId from;
  uint64_t call = 0;  // Names the newest connection that the sender has dialled to the receiver.
  std::vector<std::string> revoked;  // Every revoked certificate that the sender knows of.
  std::vector<uint64_t> passwords;   // Those in the sender's log, if that has the receiver as a member.
  RightsInForce rights;              // The latest that it has heard.
  ServerId leader;                   // The last that it has followed.
  std::string dismissal;             // Raft's, encoded, if the receiver is no member.
  bool is_stopping = false;          // On purpose.
  std::vector<ServerId> stopped;     // Those that the sender has last heard to say so.
  LARCH_OPEN_FIELDS(from, call, revoked, passwords, rights, leader, dismissal, is_stopping, stopped)
};
// From a server to each agent and tool, if there are any: when it connects, and whenever there is one more.
struct RevokedServers {
  std::vector<ServerId> servers;
  LARCH_OPEN_FIELDS(servers)
};
// The sender's wall clock, as it was after the receiver's steady clock had shown `echo`.
struct ClockReading {
  std::chrono::microseconds wall{};
  std::chrono::microseconds steady{};  // For the receiver to echo.
  std::chrono::microseconds echo{};    // Zero if the sender has had no reading yet.
  LARCH_FIELDS(wall, steady, echo)
};
struct RaftFrame {
  std::string message;        // An encoded consensus message.
  bool in_log_order = false;  // It must not pass the entries that were sent before it.
  uint64_t origin = 0;        // Stands for the data that the log began with. Zero if the sender has none yet.
  std::optional<ClockReading> clock;
  uint32_t format = 0;         // Of the sender's log.
  uint32_t newest_format = 0;  // That the sender could use.
  uint32_t folder_format = 0;  // No release before this format will open the sender's data folder.
  bool unused = false;
  bool also_unused = false;
  bool is_detour = false;     // It goes by way of the tiebreaker.
  bool is_in_a_swap = false;  // By the sender's log. So it wants the answer to come that way too.
  uint64_t holders = 0;       // From a leader: the version of its LeaseHolders.
  std::string seal;           // On a detour, the sender's, so that the tiebreaker can't speak for it.
  LARCH_FIELDS(message, in_log_order, origin, clock)
  LARCH_ADDED_FIELDS(format, newest_format, folder_format, unused, also_unused, is_detour, is_in_a_swap,
                     holders, seal)
};
// One message of an attachment, on a follower's relay connection to the leader.
struct Relayed {
  ChannelId channel;
  std::string message;      // An encoded Message. Empty: the agent's connection has closed.
  std::string certificate;  // With an Attach: the name in the agent's.
  std::string rights;       // And the rights that it was made with.
  LARCH_OPEN_FIELDS(channel, message, certificate, rights)
  std::any unpacked;  // Not sent. That Message, if it has been decoded ahead.
};

// From a follower, on Raft's connection: it has failed to reach the leader of this term at its address.
struct Unreachable {
  Term term;
  std::vector<Epoch> attachments;  // That it was to pass on.
  LARCH_OPEN_FIELDS(term, attachments)
};

// From a leader of release 0.9.0, to a follower that it has made a steward: writes that await a Clearance.
struct Bulletin {
  std::string notices;  // Each is a NoticeId, the writer's attachment, a count and spans.
  std::vector<NoticeId> settled;
  Index applied;
  LogPoint logged;
  LARCH_OPEN_FIELDS(notices, settled, applied, logged)
};
// No agent of that follower can hide the writes up to `seen`.
struct Clearance {
  Term term;
  NoticeId seen;
  LARCH_OPEN_FIELDS(term, seen)
};

// A call by an operator's tool, or by a server that copies files.
struct AdminCall {
  CallId tag;
  std::string verb;
  std::string arguments;  // A JSON object.
  LARCH_OPEN_FIELDS(tag, verb, arguments)
};
struct AdminReply {
  CallId tag;
  Status status = Status::ok;  // `retry`: ask the leader, or ask again later.
  std::string body;            // JSON, a file's bytes, or on failure a message.
  LARCH_OPEN_FIELDS(tag, status, body)
};

// Says why the sender is about to close the connection.
struct Goodbye {
  std::string reason;
  LARCH_OPEN_FIELDS(reason)
};

// What a message of a later release's kind is decoded as. Everyone drops it.
struct Unknown {
  static constexpr bool kStandsForUnknown = true;
  LARCH_OPEN_FIELDS()
};

}  // namespace larch::wire

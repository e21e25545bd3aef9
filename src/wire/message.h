#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "base/out_of_line.h"
#include "wire/cluster_messages.h"
#include "wire/feed_messages.h"
#include "wire/introduction.h"
#include "wire/lease_holders.h"
#include "wire/news_messages.h"
#include "wire/probes.h"
#include "wire/run_counts.h"
#include "wire/session_messages.h"
#include "wire/turn_messages.h"
#include "wire/usage.h"

namespace larch::wire {

// Each side of a connection starts with these bytes. The last is the newest version that it speaks. Both then
// speak the lower of the two, unless the newer side no longer can, and says so.
inline constexpr std::string_view kPreamble{"LARCH\r\n\x04", 8};
inline constexpr uint8_t kNewestVersion = kPreamble.back();
inline constexpr uint8_t kOldestVersion = 4;
inline constexpr size_t kMaxFrameBytes = 16 << 20;
// What a client may send in one frame, so that a relayed or logged copy always fits in one too.
inline constexpr size_t kMaxClientFrameBytes = 3 << 20;

// A message's position here is its type on the wire, so new ones go last.
using Message =
    OutOfLine<std::variant<Goodbye, Open, Opened, Request, Reply, Cancel, Reads, Answers, Ping, Pong, Resend,
                           Directory, Attach, Attached, Detached, Heartbeat, HeartbeatReply, Recall, Recalled,
                           Release, PeerHello, RaftFrame, Relayed, AdminCall, AdminReply, WantCopies, Copy,
                           CopyHits, Reroute, Bulletin, Clearance, Escrow, Escrowed, Deposit, Receipt,
                           Bringing, Brought, TurnReport, Soon, Alive, RevokedServers, Unreachable, Greeting,
                           RunCounts, WantChanges, ChangesPage, Introduction, Limited, Usage, Promoted, Watch,
                           Tips, KeepTurn, OnlyAgent, Unknown, Probe, Echo, Timings, CatchUp, CaughtUp,
                           Subscribe, Unsubscribed, WantNews, News, WantHorizon, Horizon, LeaseHolders>>;

// The memory that it takes, roughly.
size_t weight_of(const Reads& reads);
// Where an agent stamps it for a client, if it is of such a kind.
ClockStamp* stamp_in(Message& message);

std::string encode(const Message& message);
// Throws codec::Malformed.
Message decode(std::string_view bytes);

// A frame is a little-endian u32 length and an encoded message.
void append_frame(std::string& out, const Message& message);
// Removes the first frame from `in`, if all of it is there, and leaves it encoded. Throws codec::Malformed.
std::optional<std::string_view> take_frame_body(std::string_view& in, size_t max_bytes = kMaxFrameBytes);
// Removes the first frame of a known kind from `in`, if all of it is there. Throws codec::Malformed.
std::optional<Message> take_frame(std::string_view& in, size_t max_bytes = kMaxFrameBytes);

}  // namespace larch::wire

extern template struct larch::OutOfLine<larch::wire::Message::Variant>;

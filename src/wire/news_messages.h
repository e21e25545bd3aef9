#pragma once

#include <vector>

#include "base/codec.h"
#include "wire/session_messages.h"

// Between an agent and any one server, so that a cache needs no lease. After each News, the subscription's
// ranges equal the tree as of its position. docs/internals/news.md says who may read them when.
namespace larch::wire {

inline constexpr size_t kMaxResumedRanges = 1 << 16;
// For how long a process with no input may go on reading after it asked for the last fresh news that it got.
inline constexpr Duration kLongestTrustInNews = 400ms;

// An agent's name for one of its wishes for news. They rise.
using WishId = Id<struct WishTag>;

struct HeldRange {
  RangeId id;
  Span span;
  LARCH_FIELDS(id, span)
};
// It replaces any earlier one on that connection, and outlasts attachments and leaders.
struct Subscribe {
  SubscriptionId id;
  // What it brings from an earlier one, with the position and the history of that one's last News.
  LogPoint since;
  uint64_t history = 0;
  std::vector<HeldRange> ranges;
  RangeId last_range;  // New ranges get later ids.
  LARCH_OPEN_FIELDS(id, since, history, ranges, last_range)
};
// From a server: it refuses or ends the subscription. From an agent: it has left.
struct Unsubscribed {
  SubscriptionId id;
  LARCH_OPEN_FIELDS(id)
};

struct WantNews {
  SubscriptionId subscription;
  WishId tag;
  bool is_fresh = false;  // It must cover every write that had been logged when this arrived.
  LogPoint floor;
  LARCH_OPEN_FIELDS(subscription, tag, is_fresh, floor)
};
// All of it takes effect at one instant.
struct News {
  SubscriptionId subscription;
  LogPoint position;
  WishId answers;  // And all earlier ones.
  // Each a Set, Kill or Zkill, in order. The agent's own are among them.
  codec::PartlyEncoded<Update> updates;
  std::vector<RangeId> dropped;
  std::vector<SessionId> ended;  // Those that expired or were doomed, of any agent.
  bool drops_all = false;
  bool is_first = false;
  uint64_t history =
      0;              // Positions can be compared only within one. A promotion or a restore starts another.
  ServerId try_next;  // It has more room for this agent.
  LARCH_OPEN_FIELDS(subscription, position, answers, updates, dropped, ended, drops_all, is_first, history,
                    try_next)
};

// From a follower to the leader, which answers only under its lease.
struct WantHorizon {
  WishId tag;
  LARCH_OPEN_FIELDS(tag)
};
struct Horizon {
  WishId tag;
  LogPoint point;  // Of the last write that the leader has logged.
  uint32_t strain_percent = 0;
  LARCH_OPEN_FIELDS(tag, point, strain_percent)
};

}  // namespace larch::wire

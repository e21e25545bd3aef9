#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <list>

#include "server/feed_lag.h"
#include "server/leader/attachments.h"
#include "server/leader/bulk_pace.h"
#include "server/leader/scouting.h"
#include "server/leader/unapplied_work.h"
#include "server/leader/warming.h"

namespace larch::server {

// The log is one queue, so a small call waits for every large write that is ahead of it. Large writes
// therefore wait here instead, taking turns by session, with their sessions' later requests behind them. So
// does a request whose size says nothing of its work, until it has been scouted, and one whose keys may be on
// the disk, until they are warm. Batch jobs wait here for the store to have time for them. To the rest of the
// leader that is only a slower network.
class LargeWrites {
 public:
  struct Parts {
    Host& host;
    Attachments& attachments;
    const Proposer& proposer;
    const WriteGate& gate;
    const Options& options;
    Counters& counters;
  };
  using OnTurn = std::function<void(Instant, AttachmentId, wire::Message&&)>;

  LargeWrites(const Parts& parts, OnTurn on_turn) : parts_(parts), on_turn_(std::move(on_turn)) {}

  // Any message of an agent's has its turn now or later, unless it is a request that finds no room.
  void submit(Instant now, AttachmentId attachment, wire::Message&& message);
  void on_applied(Instant now, const state::Outcome& outcome, Duration took);
  wire::Grain grain_for(SessionId session) const { return pace_.grain_for(session); }
  void on_scouted(Instant now, Scouting&& scouting);
  // While followers lag, jobs only trickle. Only a few huge merges may be unlisted in the feed, and
  // once that is short of room, no large merge begins and all writes take turns, ever more slowly.
  Instant poll(Instant now, bool followers_lag, const FeedLag& feed);
  // Keepers have taken heavy requests that are kept waiting here. A new leader would apply them all at once.
  bool holds_heavy_deposits(Instant now) const { return now < deposits_heavy_until_; }

 private:
  struct Held {
    AttachmentId attachment;
    wire::Message message;
    size_t bytes = 0;
    size_t logged_bytes = 0;  // Of those, about so many will reach the log.
    size_t work = 0;          // Of its writes.
    bool is_of_job = false;
    bool is_warm = true;
    // What a scout has found.
    bool is_scouted = false;
    bool is_large_merge = false;
    bool is_huge_merge = false;
    bool had_long_scout = false;
    bool was_slow = false;
    bool has_heavy_conditions = false;
    size_t weight = 0;        // Beyond its bytes.
    size_t timed_weight = 0;  // The same, judged by the clock. Too unsure to make it take turns.
  };

  struct HugeMerge {
    Merge merge;
    uint64_t number = UINT64_MAX;  // Once it has applied: it is listed when FeedLag counts so many.
  };

  void forget_listed(const FeedLag& feed);
  bool is_paced(const Command& command) const { return room_in_feed_ && !updates_of(command).empty(); }
  size_t& held_bytes_like(size_t bytes);
  bool has_room_for(SessionId session, size_t bytes) const;
  bool is_shut(Instant now, size_t ignored_work = 0) const;
  bool must_await_term(const Command& command) const;
  bool trusts_run(Instant now, const Command& command) const;
  bool needs_scout(Instant now, const Command& command) const;
  bool takes_turns(const Held& held) const;
  bool is_turn_awaited() const {
    return !turns_.empty() || !turns_of_conditions_.empty() || !turns_of_jobs_.empty();
  }
  SessionId take_next_turn(Instant now);  // None, if only jobs wait, and must go on waiting.
  void pass_holders(Instant now);
  void send_scout(SessionId session, size_t patience, std::vector<state::Touch> touches = {});
  void on_warmed(Instant now, uint64_t serial);
  void weigh(Instant now, Held& held, const state::Report& report, Duration took);
  void advance(Instant now, SessionId session);
  void pass_first(Instant now, std::list<Held>& queue);
  void pass(Instant now, Held&& held);

  const Parts parts_;
  const OnTurn on_turn_;
  Warming warming_{parts_.host, parts_.options};
  std::vector<Span> merging_;
  UnappliedWork unapplied_{parts_.proposer, parts_.gate};

  absl::flat_hash_map<SessionId, std::list<Held>> held_;
  size_t large_bytes_ = 0;
  size_t small_bytes_ = 0;
  absl::flat_hash_map<uint64_t, Held*> cold_;  // A session's later requests are warmed while they wait.
  uint64_t last_serial_ = 0;
  // Each of those sessions is in one of these, unless its first request is cold or with a scout.
  std::deque<SessionId> awaiting_term_;
  std::deque<SessionId> awaiting_long_scout_;
  std::deque<SessionId> awaiting_room_in_feed_;
  std::deque<SessionId> awaiting_listing_;
  std::deque<SessionId> turns_;
  std::deque<SessionId> turns_of_conditions_;
  std::deque<SessionId> turns_of_jobs_;  // However many they are, they get every other turn at most.
  bool job_went_last_ = false;
  size_t long_scouts_ = 0;
  size_t owed_to_writes_ = 0;  // The work that `turns_` may pass before the other line's next turn.

  BulkPace pace_;
  std::optional<uint64_t> room_in_feed_;
  std::vector<HugeMerge> unlisted_;
  Instant paced_until_ = Instant::min();
  Instant wary_until_ = Instant::min();  // No read goes unweighed until then.
  Instant doubts_runs_until_ = Instant::min();
  Instant deposits_heavy_until_ = Instant::min();
};

}  // namespace larch::server

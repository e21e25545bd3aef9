#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>
#include <list>
#include <memory>

#include "server/leader/attachments.h"
#include "server/leader/findings.h"
#include "server/leader/scouting.h"
#include "server/leader/unapplied_work.h"

namespace larch::server {

// The log is one queue, so a small call waits for every large write that is ahead of it. Large writes
// therefore wait here instead, taking turns by session, with their sessions' later requests behind them. So
// does a request whose size says nothing of its work, until it has been scouted. To the rest of the leader
// that is only a slower network.
class LargeWrites {
 public:
  struct Parts {
    Attachments& attachments;
    const Proposer& proposer;
    const WriteGate& gate;
    WriteHistory& history;
    const Options& options;
    Counters& counters;
  };
  using Scout = std::function<void(Scouting::OfRequest)>;
  // Only a group with costly conditions has Findings.
  using OnTurn = std::function<void(Instant, AttachmentId, wire::Message&&, std::unique_ptr<Findings>)>;

  LargeWrites(const Parts& parts, Scout scout, OnTurn on_turn)
      : parts_(parts), scout_(std::move(scout)), on_turn_(std::move(on_turn)) {}

  // Any message of an agent's has its turn now or later, unless it is a request that finds no room.
  void submit(Instant now, AttachmentId attachment, wire::Message&& message);
  void on_applied(const state::Outcome& outcome);
  void on_scouted(Instant now, const Scouting::OfRequest& scouted, Duration took);
  // While followers lag, large writes only trickle.
  void poll(Instant now, bool followers_lag);
  // Keepers have taken heavy requests that are kept waiting here. A new leader would apply them all at once.
  bool holds_heavy_deposits(Instant now) const { return now < deposits_heavy_until_; }

 private:
  struct Held {
    AttachmentId attachment;
    wire::Message message;
    size_t bytes = 0;
    bool is_under_way = false;  // No later cordon stops it, so that it can't starve.
    // What a scout has found.
    bool is_scouted = false;
    bool is_large_merge = false;
    size_t weight = 0;        // Beyond its bytes.
    size_t timed_weight = 0;  // The same, judged by the clock. Too unsure to make it take turns.
    std::unique_ptr<Findings> findings;
    size_t scouts_repeated = 0;
    std::shared_ptr<const Cordon> cordon;  // Round its conditions, once writes keep overtaking it.
    std::vector<size_t> spared;  // The positions of those that its next cordon leaves out, in order.
  };

  // A cordon's scout sets out only when the writes that were under way have been logged. Then nothing can
  // overtake it, however long its group waits afterwards. Those may be a long queue, so small writes are shut
  // out only after it.
  struct Clearing {
    SessionId session;
    absl::flat_hash_set<SessionId> writers;  // Whose first requests, held here, write in the cordon.
    size_t clear_spans = 0;                  // The gate holds no write in so many of the cordon's.
    bool admits_small_writes = true;
    std::optional<InputNumber> last_queued_write;  // Known once that queue has drained.
  };

  size_t& held_bytes_like(size_t bytes);
  bool has_room_for(SessionId session, size_t bytes) const;
  bool is_shut(Instant now) const;
  bool must_await_term(const Command& command) const;
  bool writes_in_cordon(const Command& command) const;
  bool needs_scout(Instant now, const Command& command) const;
  bool takes_turns(const Held& held) const;
  void send_scout(SessionId session, size_t patience);
  // False if writes have overtaken so much of the report that the scout must go again.
  bool weigh(Instant now, Held& held, const state::Report& report, Duration took);
  void spare_cheap_busy_conditions(Held& held, const state::Report& report, Duration took) const;
  void await_cordon(SessionId session);
  void tend_cordon(Instant now);
  bool lets_pipelines_catch_up(Instant now);
  void raise_cordon(Instant now, SessionId session);
  void list_writers_under_way();
  bool must_await_cordon_fall(SessionId session, const Held& first) const;
  void advance(Instant now, SessionId session);
  void pass_first(Instant now, std::list<Held>& queue);
  void pass(Instant now, Held&& held);

  const Parts parts_;
  const Scout scout_;
  const OnTurn on_turn_;
  std::vector<Span> merging_;
  UnappliedWork unapplied_{parts_.proposer, parts_.gate};

  absl::flat_hash_map<SessionId, std::list<Held>> held_;
  size_t large_bytes_ = 0;
  size_t small_bytes_ = 0;
  // Each of those sessions is in one of these, unless its scout is out.
  std::deque<SessionId> awaiting_term_;
  std::deque<std::pair<InputNumber, SessionId>> awaiting_writes_;
  std::deque<SessionId> awaiting_long_scout_;
  std::deque<SessionId> awaiting_cordon_;
  std::optional<Clearing> clearing_;
  std::deque<SessionId> behind_cordon_;
  std::deque<SessionId> turns_;
  size_t long_scouts_ = 0;
  std::optional<Instant> cordon_since_;
  // The sessions that the last cordon held up. The next one waits for them, for as long as that one stood.
  std::deque<SessionId> catching_up_;
  Instant catch_up_until_;
  // Groups that were logged with too few findings, and will be sent again. They go straight to a cordon.
  absl::flat_hash_map<SessionId, RequestNumber> overtaken_;

  bool followers_lag_ = false;
  Instant next_trickle_;
  Instant wary_until_ = Instant::min();  // No read goes unweighed until then.
  Instant deposits_heavy_until_ = Instant::min();
};

}  // namespace larch::server

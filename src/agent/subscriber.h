#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "agent/cache/cache.h"
#include "agent/uplink/uplink.h"

namespace larch::agent {

// Keeps a cache equal to the tree as of one position in the log, by the news from any one server. It takes no
// lease, so no writer waits for it. Instead each client says how new the copy must be: see wire::Floor.
class Subscriber {
 public:
  Subscriber(Uplink& uplink, Cache& cache, cache::LeaseTable table, Counters& counters, uint64_t seed);

  void on_wanted() { is_wanted_ = true; }
  // While false, clients' reads are leased.
  bool follows() const { return follows_; }
  bool is_open() const { return static_cast<bool>(connection_); }
  LogPoint position() const { return position_; }

  // Says whether the cache may answer that client now. If not, it starts to catch up.
  bool reach(const wire::Floor& floor);
  void park(wire::Reads reads);                           // Until it may.
  void park(wire::Reads reads, const cache::Miss& miss);  // Until the fetch that covers it has ended.
  bool has_ended(SessionId session) const { return ended_.contains(session); }

  // A client's, or the cache's own. Only while it is open.
  void send(wire::Reads reads);
  // Clients' reads. Those with a floor were parked. The rest got no answer, and must go to the leader.
  std::vector<wire::Reads> take_returned() { return std::exchange(returned_, {}); }

  void on_floor(LogPoint floor) { highest_floor_ = std::max(highest_floor_, floor); }  // From the leader.
  void on_detached();
  void on_news(Instant now, const wire::News& news);
  void on_unsubscribed(Instant now, const wire::Unsubscribed& end);
  // Takes the fill out, and says whether a client awaits the rest.
  bool on_answers(Instant now, wire::Answers& answers);
  Instant poll(Instant now);
  std::string_view leftover() const;

 private:
  struct Wish {
    wire::WishId tag;
    uint64_t fresh = 0;  // Its number among the requests for a fresh position, if it is one.
  };

  wire::Floor within_reason(wire::Floor floor) const;
  bool has_reached(const wire::Floor& floor) const;
  // By any client. Each such wait has a deadline.
  bool is_awaited() const { return !parked_.empty() || !behind_fetches_.empty() || !reading_.empty(); }
  void subscribe(wire::ConnectionId connection);
  void close();
  void stop_following();
  void return_reads();  // Those that await the server's answers.
  void send_wish();
  void send_releases();
  void note_ended(const std::vector<SessionId>& sessions);
  void unpark();
  void on_fetches_ended();

  Uplink& uplink_;
  Cache& cache_;
  cache::LeaseTable table_;
  Counters& counters_;
  std::mt19937_64 random_;

  bool is_wanted_ = false;
  bool follows_ = false;
  wire::SubscriptionId id_;
  wire::ConnectionId connection_;
  bool has_news_ = false;        // In this subscription.
  Instant owed_since_ = kNever;  // It has answered nothing since then, though asked.
  Instant subscribe_at_;
  Backoff backoff_{4ms, 1s};
  Instant give_up_at_ = kNever;  // It then falls back on leases.

  uint64_t history_ = 0;
  LogPoint position_;
  LogPoint highest_floor_;  // That has passed here under this attachment.

  uint64_t asked_ = 0;  // These two as in the table.
  uint64_t answered_ = 0;
  wire::Floor wanted_;
  LogPoint point_wished_;
  std::deque<Wish> wishes_;  // Unanswered.
  wire::WishId last_wish_;

  std::map<std::pair<wire::Route, SessionId>, wire::Reads> reading_;
  std::vector<wire::Reads> parked_;
  std::vector<std::pair<wire::Reads, cache::Miss>> behind_fetches_;
  std::vector<wire::Reads> returned_;
  absl::flat_hash_set<SessionId> ended_;
  std::deque<SessionId> ended_in_order_;
};

}  // namespace larch::agent

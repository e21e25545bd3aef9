#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <map>
#include <memory>

#include "base/invariants.h"
#include "server/admin/counters.h"
#include "server/coherence/range_index.h"
#include "server/news/back_issues.h"

namespace larch::server {

// None unless one update says it all.
std::optional<Update> update_for(const state::Writes::Write& write);

// This server's name for a subscription. Never reused.
using SubscriberId = state::AttachmentId;

struct Subscriber;

// All who hold one span. The busiest are in every cache, so a write finds them side by side.
struct SharedRange : RangeIndex::Entry, std::enable_shared_from_this<SharedRange> {
  struct Holder {
    Subscriber* subscriber = nullptr;
    wire::RangeId id;
    bool operator==(const Holder&) const = default;
  };
  absl::InlinedVector<Holder, 1> holders;
};

// One agent's ranges, and the news that it has yet to be sent.
struct Subscriber {
  SubscriberId id;
  wire::ConnectionId connection;
  RightsPtr rights;
  absl::btree_map<wire::RangeId, std::shared_ptr<SharedRange>> ranges;  // Oldest first.
  wire::RangeId last_range;

  LogPoint told;       // No write up to here is still to be sent.
  LogPoint refreshed;  // The same, a second ago.
  wire::News next;
  size_t next_bytes = 0;
  size_t room = 0;          // For updates in `next`, by the state of its link when that was begun.
  uint64_t last_write = 0;  // That it was given, so that it gets each once.
  bool is_in_line = false;  // For news that it has not asked for.
  bool is_resuming = false;
  bool is_over = false;

  // On the leader: the unapplied writes that may touch its ranges are these, and any up to `unsure_until`.
  std::deque<LogPoint> touches;
  LogPoint last_touch;
  LogPoint unsure_until;
};

// Finds who holds what was written, and adds that to their news.
class Subscribers {
 public:
  Subscribers(const wire::Transport& transport, const Options& options, Counters& counters)
      : transport_(transport), options_(options), counters_(counters) {}

  Subscriber& add(wire::ConnectionId connection, wire::SubscriptionId name, RightsPtr rights);
  void remove(Subscriber& subscriber);
  Subscriber* find(wire::ConnectionId connection) const;
  Subscriber* find(SubscriberId id) const;
  std::vector<SubscriberId> all() const;  // In order.
  size_t size() const { return by_connection_.size(); }
  size_t ranges() const { return ranges_; }

  // False if it has a range with that id.
  bool hold(Subscriber& subscriber, wire::RangeId id, Span span);
  void hold(Subscriber& subscriber, wire::Fill& fill);  // Gives it its ids.
  void release(Subscriber& subscriber, wire::RangeId id);
  void drop(Subscriber& subscriber, wire::RangeId id);  // The same, as news.

  void on_logged(LogPoint place, const std::vector<Span>& writes);
  // Either to those that are resuming, or to the others.
  void deliver(const BackIssues::Batch& batch, bool is_back_issue);
  // Those whose news has grown too long to wait for a wish.
  std::vector<SubscriberId> take_full() { return std::exchange(full_, {}); }
  // The one whose news has waited longest, or null.
  Subscriber* take_next_with_news();
  bool may_have_news() const { return !with_news_.empty(); }
  // Frees some of the ranges of those that have left. True if more remain.
  bool tidy();
  void check(Invariants& rules) const;

 private:
  void deliver(const state::Writes::Write& write, bool is_back_issue);
  size_t room_of(const Subscriber& subscriber) const;
  void count(Subscriber& subscriber, size_t bytes);

  const wire::Transport& transport_;
  const Options& options_;
  Counters& counters_;
  SubscriberId last_;
  absl::flat_hash_map<SubscriberId, std::unique_ptr<Subscriber>> by_id_;  // Nothing may depend on its order.
  absl::flat_hash_map<wire::ConnectionId, Subscriber*> by_connection_;
  std::vector<SubscriberId> left_;
  std::vector<SubscriberId> full_;
  std::deque<SubscriberId> with_news_;
  RangeIndex index_;
  size_t ranges_ = 0;
  uint64_t writes_ = 0;
  std::vector<Span> sought_{1};
  std::vector<const SharedRange*> found_;
  std::string encoded_;
};

}  // namespace larch::server

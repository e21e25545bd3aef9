#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "base/invariants.h"
#include "server/admin/counters.h"
#include "server/coherence/holes.h"
#include "server/leader/attachments.h"
#include "server/options.h"

namespace larch::server {

// Which agent may answer reads of which keys by itself, and the recalls that take that right away.
//
// A recall is over when the agent says so, or when the lease that it had at the time runs out: any later
// renewal reaches the agent after the recall.
//
// Nobody tells the leader which ranges are idle. So as the table nears a limit, it recalls the oldest ranges
// of the agent that has most, and that agent asks again for those that it still reads.
class RangeLeases {
 public:
  RangeLeases(Attachments& attachments, const Options& options, Counters& counters)
      : attachments_(attachments), options_(options), counters_(counters) {}

  void on_attached(AttachmentId attachment);
  // The attachment with that unique epoch, while it is attached or its lease may still run. Else none.
  AttachmentId attachment_of(wire::Epoch epoch) const;

  bool has_room(AttachmentId attachment) const;
  bool holds_any(AttachmentId attachment) const;
  // If it `leaves_hole`, the agent will want it again after a recall.
  wire::RangeId grant(AttachmentId attachment, Span span, bool leaves_hole = false);
  wire::RangeId grant(AttachmentId attachment, const wire::Fill& fill,
                      bool leaves_holes = false);  // The first.
  Instant lease_end(AttachmentId attachment) const;
  void renew(AttachmentId attachment, Instant until);
  void release(AttachmentId attachment, const std::vector<wire::RangeId>& ranges);

  Holes& holes() { return holes_; }

  // Recalls what other agents hold of these spans. If any may still be using it, returns false, and later
  // take_woken() names the session, which must then ask again.
  bool clear_for_write(Instant now, AttachmentId writer, SessionId session, const std::vector<Span>& spans);
  // Starts the recalls that such a write would, and nobody waits for them.
  void recall_ahead(Instant now, AttachmentId writer, const Span& span) {
    recall_each_ahead(now, writer, {span});
  }
  void recall_each_ahead(Instant now, AttachmentId writer, const std::vector<Span>& spans);
  void on_recalled(AttachmentId attachment, wire::RecallId tag) { finish_recalls_through(attachment, tag); }
  void on_lease_given_up(AttachmentId attachment);
  // Recalls everything, ahead of a transfer. No lease may be renewed afterwards.
  void recall_all(Instant now);
  bool any_lease(Instant now) const;

  // The attachment has ended. Its ranges last as long as its lease, unless the agent said that it `gave_up`
  // them, which it may also do later.
  void on_detached(Instant now, AttachmentId attachment, bool gave_up);

  // Ends the recalls whose leases have run out, and makes room. Returns when there is more to do.
  Instant expire(Instant now);
  std::vector<SessionId> take_woken() { return std::exchange(woken_, {}); }
  size_t size() const { return size_; }

  // For checks of invariants.
  void check(Invariants& rules) const;
  bool is_usable_elsewhere(Instant now, AttachmentId writer, const Span& span) const;
  bool will_wake(SessionId session) const;

 private:
  struct Range {
    std::unique_ptr<RangeIndex::Entry> entry;
    bool leaves_hole = false;
    wire::RecallId recall;  // The tag, once recalled.
  };
  struct Recall {
    wire::RecallId tag;
    Instant deadline;
    bool all = false;
    std::vector<wire::RangeId> ranges;
    std::vector<SessionId> waiters;
  };
  struct Holder {
    wire::Epoch epoch;
    Instant lease_end;
    wire::RangeId last_range;
    wire::RecallId last_recall;
    absl::btree_map<wire::RangeId, Range> ranges;  // Oldest first.
    size_t unrecalled = 0;
    wire::RangeId last_retired;
    std::deque<Recall> recalls;  // With consecutive tags.
  };
  using Holding = RangeIndex::Holding;

  struct Round {
    Recall* awaited = nullptr;  // Null if no agent can still be using what was recalled.
    bool more = false;          // There may be ranges that this round didn't reach.
  };

  Round recall_others(Instant now, AttachmentId writer, const std::vector<Span>& spans);
  void file(AttachmentId attachment, Holder& holder, Span&& span, bool leaves_hole);
  void mark_recalled(Holder& holder, Range& range);
  bool is_crowded(const Holder& holder) const;
  void retire_oldest(Instant now);
  void start_recall(Instant now, AttachmentId attachment, Holder& holder, bool all,
                    std::vector<wire::RangeId> ranges, wire::Patience patience = wire::Patience::none);
  void take_lapsed(Instant now, AttachmentId attachment, Holder& holder, std::vector<wire::RangeId> ranges);
  void finish_recalls_through(AttachmentId attachment, wire::RecallId tag);
  void finish_first_recall(AttachmentId attachment, Holder& holder);
  void drop(Holder& holder, wire::RangeId range);
  void check(AttachmentId attachment, const Holder& holder, Invariants& rules) const;
  void forget_detached();

  Attachments& attachments_;
  const Options& options_;
  Counters& counters_;
  absl::flat_hash_map<AttachmentId, Holder> holders_;  // Nothing may depend on its order.
  std::map<wire::Epoch, AttachmentId> by_epoch_;
  RangeIndex index_;
  Holes holes_;
  std::set<std::tuple<Instant, AttachmentId, wire::RecallId>> deadlines_;
  std::set<AttachmentId> detached_;  // Whose ranges are still to be dropped.
  std::vector<SessionId> woken_;
  size_t size_ = 0;
  size_t unrecalled_ = 0;
  bool needs_room_ = false;
};

}  // namespace larch::server

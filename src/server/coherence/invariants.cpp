#include <algorithm>

#include "base/codec.h"
#include "server/coherence/write_gate.h"

// What must hold of the leases and the gate between any two calls.
namespace larch::server {

void RangeLeases::check(Invariants& rules) const {
  size_t ranges = 0;
  size_t unrecalled = 0;
  size_t recalls = 0;
  for (const auto& [attachment, holder] : holders_) {
    ranges += holder.ranges.size();
    unrecalled += holder.unrecalled;
    recalls += holder.recalls.size();
    check(attachment, holder, rules);
  }
  rules.require(ranges == size_ && unrecalled == unrecalled_, "the counts of ranges are right");
  rules.require(recalls == deadlines_.size(), "only recalls in progress have deadlines");
  for (const auto& [epoch, attachment] : by_epoch_)
    rules.require(holders_.contains(attachment) && holders_.at(attachment).epoch == epoch,
                  "each epoch names its holder");
}

void RangeLeases::check(AttachmentId attachment, const Holder& holder, Invariants& rules) const {
  rules.require(
      attachments_.attached(attachment) || !holder.recalls.empty() || detached_.contains(attachment),
      "an attachment that has ended will be forgotten");
  wire::RecallId tag = holder.last_recall - holder.recalls.size();
  const wire::RecallId last_finished = tag;
  for (const Recall& recall : holder.recalls) {
    rules.require(recall.tag == ++tag, "recalls have consecutive tags");
    rules.require(deadlines_.contains({recall.deadline, attachment, recall.tag}),
                  "every recall ends by itself");
  }
  size_t unrecalled = 0;
  for (const auto& [id, range] : holder.ranges) {
    unrecalled += range.recall ? 0 : 1;
    rules.require(range.recall || id > holder.last_retired, "ranges retire in the order of their grants");
    rules.require(!range.recall || range.recall > last_finished, "a range ends with its recall");
    size_t found = 0;
    index_.for_overlapping({range.entry->span},
                           [&, held = Holding{attachment, id}](const RangeIndex::Entry& each) {
                             found += each.holding == held ? 1 : 0;
                             return true;
                           });
    rules.require(found == 1, "a write finds every range that it overlaps");
  }
  rules.require(unrecalled == holder.unrecalled, "an agent's count of ranges is right");
}

// It looks at every range, so that it shares nothing with the search that a write makes.
bool RangeLeases::is_usable_elsewhere(Instant now, AttachmentId writer, const Span& span) const {
  for (const auto& [attachment, holder] : holders_) {
    if (attachment == writer || holder.lease_end <= now) continue;
    for (const auto& [id, range] : holder.ranges) {
      if (!range.entry->span.overlaps(span)) continue;
      const auto recall = std::ranges::find(holder.recalls, range.recall, &Recall::tag);
      if (recall == holder.recalls.end() || recall->deadline > now) return true;
    }
  }
  return false;
}

bool RangeLeases::will_wake(SessionId session) const {
  const auto is_awaited = [session](const Recall& recall) {
    return std::ranges::count(recall.waiters, session) > 0;
  };
  return std::ranges::count(woken_, session) > 0 || std::ranges::any_of(holders_, [&](const auto& holder) {
           return std::ranges::any_of(holder.second.recalls, is_awaited);
         });
}

void WriteGate::check(Invariants& rules) const {
  size_t count = 0;
  size_t bytes = 0;
  for (const auto& [session, queue] : held_) {
    rules.require(!queue.empty() && (!queue.front().submission.writes.empty() || claims_.will_wake(session) ||
                                     reads_.will_wake(session)),
                  "only a write, a claim or a doubt keeps a session at the gate");
    rules.require(leases_.will_wake(session) || claims_.will_wake(session) || reads_.will_wake(session) ||
                      std::ranges::count(stopped_, session) > 0 || std::ranges::count(woken_, session) > 0,
                  "every held session will be woken");
    for (const Held& held : queue) {
      ++count;
      bytes += codec::size_of(held.submission.input);
      for (const Span& span : held.submission.writes)
        rules.require(history_.is_expected(span, session), "no new range covers a held write");
    }
  }
  rules.require(count == held_count_ && bytes == held_bytes_, "the gate's totals are right");
  rules.require(count <= 2 * options_.max_held_requests, "the gate holds no more than its limit");
}

}  // namespace larch::server

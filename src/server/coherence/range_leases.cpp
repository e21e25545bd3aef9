#include "server/coherence/range_leases.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "fill/pieces.h"

namespace larch::server {
namespace {

// This part of a limit is kept free for the grants that are made while a silent agent's lease runs out. An
// agent's own evictions leave twice as much, and so come first.
constexpr size_t kPartKeptFree = 32;
// Of an agent's ranges, in one recall.
constexpr size_t kPartRetired = 32;

bool nears(size_t count, size_t limit) { return count >= limit - limit / kPartKeptFree; }

}  // namespace

void RangeLeases::on_attached(AttachmentId attachment) {
  const wire::Epoch epoch = attachments_.epoch(attachment);
  if (by_epoch_.emplace(epoch, attachment).second) holders_[attachment].epoch = epoch;
}

AttachmentId RangeLeases::attachment_of(wire::Epoch epoch) const {
  const auto found = by_epoch_.find(epoch);
  return found == by_epoch_.end() ? AttachmentId{} : found->second;
}

bool RangeLeases::has_room(AttachmentId attachment) const {
  const auto found = holders_.find(attachment);
  return size_ < options_.max_ranges &&
         (found == holders_.end() || found->second.ranges.size() < options_.max_ranges_per_agent);
}

bool RangeLeases::holds_any(AttachmentId attachment) const {
  const auto found = holders_.find(attachment);
  return found != holders_.end() && !found->second.ranges.empty();
}

void RangeLeases::file(AttachmentId attachment, Holder& holder, Span&& span, bool leaves_hole) {
  auto entry = std::make_unique<RangeIndex::Entry>(
      RangeIndex::Entry{std::move(span), {attachment, ++holder.last_range}});
  index_.insert(*entry);
  holder.ranges.emplace_hint(holder.ranges.end(), holder.last_range, Range{std::move(entry), leaves_hole});
  ++size_;
  ++unrecalled_;
  ++holder.unrecalled;
  needs_room_ = needs_room_ || is_crowded(holder);
}

wire::RangeId RangeLeases::grant(AttachmentId attachment, Span span, bool leaves_hole) {
  return grant(attachment, wire::Fill{.span = std::move(span)}, leaves_hole);
}

wire::RangeId RangeLeases::grant(AttachmentId attachment, const wire::Fill& fill, bool leaves_holes) {
  for (const Key& record : fill.records) index_.expect(record);
  Holder& holder = holders_[attachment];
  const wire::RangeId before = holder.last_range;
  for (Span& piece : fill::pieces_of(fill)) file(attachment, holder, std::move(piece), leaves_holes);
  for (const Key& record : fill.records) {
    if (!record.empty()) file(attachment, holder, Span::subtree(record), false);
  }
  return holder.last_range == before ? wire::RangeId{} : before + 1;
}

Instant RangeLeases::lease_end(AttachmentId attachment) const {
  const auto found = holders_.find(attachment);
  return found == holders_.end() ? Instant{} : found->second.lease_end;
}

void RangeLeases::renew(AttachmentId attachment, Instant until) {
  Holder& holder = holders_[attachment];
  holder.lease_end = std::max(holder.lease_end, until);
}

void RangeLeases::release(AttachmentId attachment, const std::vector<wire::RangeId>& ranges) {
  Holder& holder = holders_[attachment];
  for (const wire::RangeId range : ranges) drop(holder, range);
}

bool RangeLeases::clear_for_write(Instant now, AttachmentId writer, SessionId session,
                                  const std::vector<Span>& spans) {
  const auto [awaited, more] = recall_others(now, writer, spans);
  if (awaited != nullptr) {
    awaited->waiters.push_back(session);
  } else if (more) {
    woken_.push_back(session);
  }
  return awaited == nullptr && !more;
}

void RangeLeases::recall_each_ahead(Instant now, AttachmentId writer, const std::vector<Span>& spans) {
  const uint64_t before = counters_.recalls;
  recall_others(now, writer, spans);
  counters_.recalls_ahead += counters_.recalls - before;
}

RangeLeases::Round RangeLeases::recall_others(Instant now, AttachmentId writer,
                                              const std::vector<Span>& spans) {
  if (size_ == 0) return {};
  // A kill of a whole global may meet a million ranges. It recalls them in rounds, so that Raft has its
  // turns.
  std::vector<Holding> others;
  const auto enough = [&] { return others.size() >= options_.ranges_recalled_at_once; };
  index_.for_overlapping(spans, [&](const RangeIndex::Entry& held) {
    if (held.holding.first != writer) others.push_back(held.holding);
    return !enough();
  });
  const bool more = enough();
  std::sort(others.begin(), others.end());
  others.erase(std::unique(others.begin(), others.end()), others.end());

  // One recall is enough to wait for, since the session then asks again. The last sent tends to end last.
  Recall* awaited = nullptr;
  size_t told = 0;
  for (auto at = others.begin(); at != others.end();) {
    const AttachmentId attachment = at->first;
    Holder& holder = holders_.at(attachment);
    wire::RecallId latest;
    std::vector<wire::RangeId> fresh;
    for (; at != others.end() && at->first == attachment; ++at) {
      Range& range = holder.ranges.at(at->second);
      if (!range.recall) {
        mark_recalled(holder, range);
        fresh.push_back(at->second);
        if (range.leaves_hole) holes_.add(attachment, at->second, range.entry->span);
      }
      latest = std::max(latest, range.recall);
    }
    if (!fresh.empty()) {
      if (holder.lease_end <= now) {
        take_lapsed(now, attachment, holder, std::move(fresh));
        continue;
      }
      const bool is_many = ++told > options_.agents_recalled_at_once;
      start_recall(now, attachment, holder, false, std::move(fresh),
                   is_many ? wire::Patience::spread : wire::Patience::none);
    }
    Recall& recall = holder.recalls.at(latest - holder.recalls.front().tag);
    if (recall.deadline > now) awaited = &recall;
  }
  return {awaited, more};
}

// By the holder's next recall.
void RangeLeases::mark_recalled(Holder& holder, Range& range) {
  range.recall = holder.last_recall + 1;
  --holder.unrecalled;
  --unrecalled_;
}

bool RangeLeases::is_crowded(const Holder& holder) const {
  return nears(unrecalled_, options_.max_ranges) || nears(holder.unrecalled, options_.max_ranges_per_agent);
}

void RangeLeases::retire_oldest(Instant now) {
  const auto fullest = std::ranges::max_element(
      holders_, {}, [](const auto& holder) { return std::pair(holder.second.unrecalled, holder.first); });
  needs_room_ = fullest != holders_.end() && is_crowded(fullest->second);
  if (!needs_room_) return;
  auto& [attachment, holder] = *fullest;
  const size_t count = holder.unrecalled / kPartRetired + 1;
  std::vector<wire::RangeId> oldest;
  for (auto at = holder.ranges.upper_bound(holder.last_retired); oldest.size() < count; ++at) {
    LARCH_CHECK(at != holder.ranges.end());
    if (at->second.recall) continue;
    mark_recalled(holder, at->second);
    oldest.push_back(holder.last_retired = at->first);
  }
  counters_.ranges_retired += count;
  if (holder.lease_end <= now) return take_lapsed(now, attachment, holder, std::move(oldest));
  start_recall(now, attachment, holder, false, std::move(oldest), wire::Patience::spread);
}

// The agent can't use them before its next renewal, which takes this along.
void RangeLeases::take_lapsed(Instant now, AttachmentId attachment, Holder& holder,
                              std::vector<wire::RangeId> ranges) {
  for (const wire::RangeId id : ranges) drop(holder, id);
  ++counters_.recalls;
  ++counters_.recalls_lapsed;
  if (planted(Bug::lose_lapsed_recall)) return;
  attachments_.send(now, attachment, wire::Recall{.ranges = std::move(ranges)}, wire::Patience::notice);
}

void RangeLeases::start_recall(Instant now, AttachmentId attachment, Holder& holder, bool all,
                               std::vector<wire::RangeId> ranges, wire::Patience patience) {
  const wire::RecallId tag = ++holder.last_recall;
  ++counters_.recalls;
  if (!planted(Bug::lose_recall) || tag.value % 4 != 0)
    attachments_.send(now, attachment, wire::Recall{tag, all, ranges}, patience);
  const Instant deadline = std::max(now, holder.lease_end);
  holder.recalls.push_back({tag, deadline, all, std::move(ranges)});
  deadlines_.emplace(deadline, attachment, tag);
}

void RangeLeases::finish_recalls_through(AttachmentId attachment, wire::RecallId tag) {
  Holder& holder = holders_[attachment];
  while (!holder.recalls.empty() && holder.recalls.front().tag <= tag)
    finish_first_recall(attachment, holder);
}

void RangeLeases::finish_first_recall(AttachmentId attachment, Holder& holder) {
  const Recall& recall = holder.recalls.front();
  for (const wire::RangeId range : recall.ranges) drop(holder, range);
  if (recall.all) {
    // Dropping a million ranges would hold up the transfer, and without a lease they stop no write.
    holder.lease_end = {};
  }
  woken_.insert(woken_.end(), recall.waiters.begin(), recall.waiters.end());
  deadlines_.erase({recall.deadline, attachment, recall.tag});
  holder.recalls.pop_front();
}

void RangeLeases::drop(Holder& holder, wire::RangeId range) {
  const auto found = holder.ranges.find(range);
  if (found == holder.ranges.end()) return;
  index_.erase(*found->second.entry);
  if (!found->second.recall) {
    --holder.unrecalled;
    --unrecalled_;
  }
  holder.ranges.erase(found);
  --size_;
}

void RangeLeases::recall_all(Instant now) {
  std::set<AttachmentId> leased;
  for (const auto& [attachment, holder] : holders_) {
    if (holder.lease_end > now) leased.insert(attachment);
  }
  for (const AttachmentId attachment : leased)
    start_recall(now, attachment, holders_.at(attachment), true, {});
}

bool RangeLeases::any_lease(Instant now) const {
  return std::any_of(holders_.begin(), holders_.end(),
                     [&](const auto& holder) { return holder.second.lease_end > now; });
}

void RangeLeases::on_lease_given_up(AttachmentId attachment) {
  Holder& holder = holders_[attachment];
  finish_recalls_through(attachment, holder.last_recall);
  holder.lease_end = {};
}

void RangeLeases::on_detached(Instant now, AttachmentId attachment, bool gave_up) {
  if (gave_up) on_lease_given_up(attachment);
  start_recall(now, attachment, holders_[attachment], true, {});
}

// Many agents may be lost together, so their ranges go in rounds. Without a lease they hold up no write.
void RangeLeases::forget_detached() {
  for (size_t budget = options_.ranges_recalled_at_once; !detached_.empty();
       detached_.erase(detached_.begin())) {
    const AttachmentId attachment = *detached_.begin();
    Holder& holder = holders_.at(attachment);
    if (!holder.recalls.empty()) continue;  // It comes here again when they end.
    for (; !holder.ranges.empty(); --budget) {
      if (budget == 0) return;
      drop(holder, holder.ranges.rbegin()->first);
    }
    by_epoch_.erase(holder.epoch);
    holes_.forget(attachment);
    holders_.erase(attachment);
  }
}

Instant RangeLeases::expire(Instant now) {
  const auto next_deadline = [&] {
    return deadlines_.empty() ? kNever : std::get<Instant>(*deadlines_.begin());
  };
  while (next_deadline() <= now) {
    const auto [deadline, attachment, tag] = *deadlines_.begin();
    finish_recalls_through(attachment, tag);
    if (!attachments_.attached(attachment)) detached_.insert(attachment);
  }
  forget_detached();
  if (needs_room_ && detached_.empty()) retire_oldest(now);
  return detached_.empty() && !needs_room_ ? next_deadline() : now;
}

}  // namespace larch::server

// Why leased answers are linearizable (subscriber.cpp has the same for the others):
// - The leader recalls a range before another agent's write to it. All of an agent's ranges hang on one
//   lease, which bounds that wait. Recalls and renewals arrive in order, so a lapse loses no range.
// - Until this agent's own write is answered, it forwards any read that the write could affect.
// - After a change of leader or connection, every range is stale until the leader has seen its checksum.
// - Each range has a number in shared memory, which is cleared before a write may pass. A client checks that
//   and the lease around each read, so a frozen client holds nobody up.
#include "agent/cache/cache.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"

namespace larch::agent {
namespace {

constexpr size_t kMaxServedBytes = 1 << 20;
// A copy costs about as much as answering one read, and one more for each so many bytes.
constexpr size_t kCopyBytesPerHit = 16 << 10;
constexpr uint32_t kHitsBeforeCopy = 4;
constexpr size_t kMaxCopiesInAnswer = 4;
constexpr uint32_t kMaxUnreadPatches = 64;
constexpr size_t kMaxPatchedBytes = 512 << 10;
constexpr size_t kMaxListedBytes = 2 << 20;  // Of the spans in one message.

// How many of the first updates lie in the span, each wholly beyond the last.
size_t rising_within(Span room, std::span<const Update> updates) {
  size_t count = 0;
  for (; count < updates.size(); ++count) {
    Span next = span_of(updates[count]);
    if (next.begin < room.begin || next.end > room.end) break;
    room.begin = std::move(next.end);
  }
  return count;
}

}  // namespace

Cache::Cache(Upkeep upkeep, size_t max_bytes, uint32_t piece_bytes, Shelf& shelf, Guesser& guesser,
             Counters& counters)
    : counters_(counters),
      holdings_(upkeep, max_bytes, shelf),
      fetcher_(holdings_, policy_, guide_, counters, piece_bytes),
      guesser_(guesser) {}

Cache::Served Cache::serve(Instant now, const wire::Reads& reads, size_t largest_copy, bool is_new_enough) {
  const bool is_usable = is_new_enough && (follows() || now < holdings_.lease_end());
  Served served;
  missed_.reset();
  size_t bytes = 0;
  for (const Read& read : reads.reads) {
    if (!reads.allow_cached || bytes > kMaxServedBytes || !cache::is_cacheable(read)) break;
    const size_t copied = served.copies.size();
    std::optional<Result> result = answer(now, reads.session, read, is_usable, largest_copy, served.copies);
    if (!result) break;
    bytes += result->nodes.packed.size() + (result->value ? result->value->size() : 0);
    served.results.push_back(std::move(*result));
    // The client can go on from the copy by itself.
    if (served.copies.size() > copied) break;
  }
  counters_.reads_cached += served.results.size();
  return served;
}

std::optional<Result> Cache::answer(Instant now, const wire::Credentials& reader, const Read& read,
                                    bool is_usable, size_t largest_copy, std::vector<wire::Copy>& copies) {
  const SessionId session = reader.id;
  absl::InlinedVector<Holdings::Entry*, 2> used;
  const auto find = [&](cache::Position position) -> const cache::Range* {
    const auto at = holdings_.ranges().find(position);
    if (at == holdings_.ranges().end() || !at->second.id) return nullptr;
    if (used.empty() || used.back() != &at->second) used.push_back(&at->second);
    return at->second.range.get();
  };
  Span touched;
  auto outcome = cache::look_up(find, read, being_written_.empty() ? nullptr : &touched);

  const bool is_borrowed = std::ranges::any_of(used, &Holding::borrowed);
  const bool is_miss = std::holds_alternative<cache::Miss>(outcome);
  if (is_borrowed || is_miss) turns_.on_read(session, read);

  const Key& key = subject_of(read);
  const auto place = policy_.place_of(key.bytes);
  const uint32_t streak = policy_.on_read(session, place, key);
  auto* miss = std::get_if<cache::Miss>(&outcome);
  if (is_miss || !used.empty()) {
    guide_.on_read(now, session, ancestor_or_self(key.bytes, place.depth + 1),
                   is_miss ? miss->position() : cache::Position{used.back()->range->span().begin},
                   !std::holds_alternative<Get>(read) && !std::holds_alternative<Data>(read));
  }
  if (is_miss) {
    missed_ = {std::move(*miss), place, streak};
    return std::nullopt;
  }
  if (!is_usable || is_being_written(touched)) return std::nullopt;

  auto& result = std::get<Result>(outcome);
  if (is_borrowed) return std::move(result);
  policy_.on_hit(place, result.nodes.packed.size());
  std::optional<uint64_t> step;
  for (Holdings::Entry* entry : used) {
    if (entry->origin && !entry->was_read) {
      step = entry->origin->step;
      guide_.on_first_read(session, *entry);
      if (step == 0) policy_.on_followed(now, session, place);
    } else if (!entry->was_read) {
      fetcher_.on_first_read(now, reader, {entry->range->span().begin});
    }
    on_hit(now, *entry, streak, largest_copy, copies);
  }
  if (step && !copies.empty()) {
    guide_.hand_over(now, session, *step,
                     [&](Holdings::Entry& next) { return copy(now, next, largest_copy, copies); });
  }
  return std::move(result);
}

void Cache::on_hit(Instant now, Holdings::Entry& entry, uint32_t streak, size_t largest_copy,
                   std::vector<wire::Copy>& copies) {
  entry.used = true;
  entry.patches = 0;
  entry.unread_refills = 0;
  if (!std::exchange(entry.was_read, true)) {
    if (entry.refilled) lapsed_.on_refill_read();
    if (entry.is_extra) policy_.on_piece_read(entry.place);
  }
  entry.viewed = entry.viewed || streak > 1;
  const size_t bytes = entry.range->bytes();
  // Only by a copy can a client tell that an early read still stands.
  const uint32_t hits_before_copy = follows() ? 1 : kHitsBeforeCopy;
  const bool wanted =
      ++entry.hits >= hits_before_copy + bytes / kCopyBytesPerHit || entry.viewed || entry.wide;
  if (wanted && copies.size() < kMaxCopiesInAnswer && copy(now, entry, largest_copy, copies))
    policy_.on_copy(entry.place, bytes);
}

bool Cache::copy(Instant now, Holdings::Entry& entry, size_t largest_copy, std::vector<wire::Copy>& copies) {
  const auto is_of_entry = [&](const wire::Copy& made) { return made.slot == entry.slot; };
  if (entry.range->bytes() > largest_copy || is_being_written(entry.range->span()) ||
      std::ranges::any_of(copies, is_of_entry)) {
    return false;
  }
  std::optional<wire::Copy> made = holdings_.copy(now, entry);
  if (!made) return false;
  ++counters_.copies;
  if (!entry.range->extent()) counters_.copy_bytes += entry.range->bytes();
  copies.push_back(*std::move(made));
  return true;
}

bool Cache::is_being_written(const Span& span) const {
  bool found = false;
  being_written_.for_overlapping(span, [&](const Span& /*span*/, std::monostate /*none*/) { found = true; });
  return found;
}

void Cache::before_forwarding(Instant now, wire::Reads& reads) {
  std::optional<Fetcher::Missed> missed = std::exchange(missed_, {});
  if (!missed) return;
  for (const std::string& begin : lapsed_.on_miss(holdings_, missed->miss.position()))
    fetcher_.note_hole(begin);
  fetcher_.on_miss(now, *std::move(missed), reads);
}

std::string_view Cache::leftover() const {
  if (!writes_.empty()) return "a request";
  if (fetcher_.busy()) return "a fetch";
  return turns_.empty() ? "" : "a turn under a lock";
}

bool Cache::is_in_flight(const wire::Request& request) const {
  return writes_.contains(Exchange{request.route, request.session.id, request.number});
}

void Cache::on_request(Instant now, const wire::Request& request) {
  LARCH_CHECK(!follows());
  Write& write = writes_[{request.route, request.session.id, request.number}];
  LARCH_CHECK(write.spans.empty());
  write.spans = spans_written(request.command);
  std::erase_if(write.spans, [](const Span& span) { return span.empty(); });
  if (write.spans.empty()) return;
  write.command = request.command;
  being_written_.insert(write.spans, {});
  for (const Span& span : write.spans) {
    holdings_.ranges().for_overlapping(span,
                                       [&](Holdings::Iterator at) { holdings_.revoke_copies(at->second); });
    policy_.on_write(now, request.session.id, policy_.place_of(span.begin));
  }
}

std::optional<wire::Reads> Cache::fetch_for(const wire::Request& request) {
  if (std::holds_alternative<Commit>(request.command)) fetcher_.on_end_of_action(request.session);
  const auto* lock = std::get_if<Lock>(&request.command);
  if (const auto* run = std::get_if<Commit>(&request.command);
      run != nullptr && run->updates.empty() && !run->locks.empty())
    lock = std::get_if<Lock>(&run->locks.back());
  if (lock == nullptr || lock->names.empty() || lock->is_berth.value) return std::nullopt;
  return fetcher_.fetch_for_lock(request, lock->names.front());
}

void Cache::on_reply(const wire::Reply& reply) {
  turns_.on_reply(reply);
  const auto found = writes_.find(Exchange{reply.route, reply.session, reply.number});
  if (found == writes_.end()) return;
  const Write& write = found->second;
  being_written_.erase(write.spans);
  if (reply.result.ok() && !write.spans.empty()) {
    // A range may or may not include a write that applied some time ago, and a merge's source isn't here.
    // Nor are the parts of a large transaction.
    if (reply.repeat || updates_of(write.command).empty()) {
      for (const Span& span : write.spans) {
        holdings_.ranges().for_overlapping(span, [&](Holdings::Iterator at) { holdings_.release(at); });
      }
    } else {
      patch(updates_of(write.command));
    }
    holdings_.evict_to_fit(policy_);
    if (!reply.repeat) guesser_.on_applied(write.command);
  }
  writes_.erase(found);
}

// Replies and news arrive in the order that the writes applied, so doing the same here gives the same data.
void Cache::patch(std::span<const Update> updates) {
  while (!updates.empty()) updates = updates.subspan(patch_one_range(updates));
}

size_t Cache::patch_one_range(std::span<const Update> updates) {
  size_t count = 1;
  holdings_.ranges().for_overlapping(span_of(updates.front()), [&](Holdings::Iterator at) {
    Holdings::Entry& entry = at->second;
    count = std::max(count, rising_within(entry.range->span(), updates));
    entry.recalled = {};
    if (!entry.id) return;
    // Each patch copies the range, which is a waste for one that is written and no longer read.
    const bool is_read = ++entry.patches <= kMaxUnreadPatches;
    const bool keep = is_read && entry.range->bytes() <= kMaxPatchedBytes;
    if (auto patched = keep ? entry.range->updated(updates.first(count)) : nullptr) {
      holdings_.replace(at, std::move(patched));
    } else {
      holdings_.release(at);
    }
  });
  return count;
}

void Cache::on_recall(Instant now, const wire::Recall& recall) {
  LARCH_CHECK(!follows());
  if (recall.all) make_all_stale();
  give_up(now, recall.ranges);
}

void Cache::on_news(Instant now, const wire::News& news) {
  LARCH_CHECK(follows());
  if (news.drops_all && !planted(Bug::keep_dropped_ranges)) make_all_stale();
  if (!planted(Bug::keep_dropped_ranges)) give_up(now, news.dropped);
  patch(news.updates);
  holdings_.evict_to_fit(policy_);
}

std::vector<wire::HeldRange> Cache::held_ranges() {
  std::vector<wire::HeldRange> held;
  size_t bytes = 0;
  for (auto next = holdings_.ranges().begin(); next != holdings_.ranges().end();) {
    const auto at = next++;
    if (!at->second.id) continue;
    const Span& span = at->second.range->span();
    bytes += span.begin.size() + span.end.size();
    bytes <= kMaxListedBytes ? held.push_back({at->second.id, span}) : holdings_.release(at);
  }
  return held;
}

void Cache::revoke_all_copies() {
  for (auto& [begin, entry] : holdings_.ranges()) holdings_.revoke_copies(entry);
}

void Cache::give_up(Instant now, const std::vector<wire::RangeId>& ranges) {
  for (const wire::RangeId id : ranges) {
    const auto range = holdings_.find(id);
    if (range == holdings_.ranges().end()) continue;
    ++(follows() ? counters_.ranges_dropped : counters_.recalls);
    guesser_.on_recall(*range->second.range);
    range->second.borrowed ? holdings_.forget(range)
                           : fetcher_.on_recall(now, range, guesser_.guesses_in(now, range->first));
  }
}

void Cache::make_all_stale() {
  lapsed_.before_lapse(holdings_);
  holdings_.make_all_stale();
}

void Cache::on_detached() {
  make_all_stale();
  writes_.clear();
  being_written_ = {};
  fetcher_.clear();
  turns_.on_detached();
}

void Cache::forget_all() {
  while (holdings_.ranges().size() > 0) holdings_.release(holdings_.ranges().begin());
}

void Cache::on_lease(Instant end) {
  if (planted(Bug::stale_cache_lease)) end += 5s;
  holdings_.set_lease_end(std::max(end, holdings_.lease_end()));
}

void Cache::tidy() {
  holdings_.evict_to_fit(policy_);
  counters_.cache_ranges += holdings_.ranges().size();
  counters_.cache_bytes += holdings_.ranges().bytes();
}

}  // namespace larch::agent

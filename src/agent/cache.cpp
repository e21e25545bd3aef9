#include "agent/cache.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/overloaded.h"
#include "base/planted.h"

namespace larch::agent {
namespace {

constexpr size_t kMaxServedBytes = 1 << 20;
constexpr size_t kMaxFetches = 256;
// A copy costs about as much as answering one read, and one more for each so many bytes.
constexpr size_t kCopyBytesPerHit = 16 << 10;
constexpr uint32_t kHitsBeforeCopy = 4;
constexpr size_t kMaxCopiesInAnswer = 4;
constexpr uint32_t kMaxUnreadPatches = 64;
constexpr size_t kMaxPatchedBytes = 512 << 10;

const Key& subject_of(const Read& read) {
  return std::visit(Overloaded{[](const Page& page) -> const Key& { return page.root; },
                               [](const auto& other) -> const Key& { return other.key; }},
                    read);
}

// The subtree of the key's global, with `depth` 0, or of its first subscript, with 1.
Span subtree_at(const Key& key, int depth) {
  size_t end = key.bytes.find('\0');
  if (depth > 0 && end + 1 < key.bytes.size()) end = key.bytes.find('\0', end + 1);
  return Span::subtree({key.bytes.substr(0, end + 1)});
}

}  // namespace

Cache::Cache(size_t max_bytes, cache::LeaseTable table, Counters& counters)
    : counters_(counters), holdings_(max_bytes, std::move(table)) {}

Cache::Served Cache::serve(Instant now, const wire::Reads& reads, size_t largest_copy) {
  Served served;
  missed_.reset();
  size_t bytes = 0;
  for (const Read& read : reads.reads) {
    if (!reads.allow_cached || bytes > kMaxServedBytes || !cache::is_cacheable(read)) break;
    const size_t copied = served.copies.size();
    std::optional<Result> result = answer(now, reads.session.id, read, largest_copy, served.copies);
    if (!result) break;
    bytes += result->nodes.packed.size() + (result->value ? result->value->size() : 0);
    served.results.push_back(std::move(*result));
    // The client can go on from the copy by itself.
    if (served.copies.size() > copied) break;
  }
  counters_.reads_cached += served.results.size();
  return served;
}

std::optional<Result> Cache::answer(Instant now, SessionId session, const Read& read, size_t largest_copy,
                                    std::vector<wire::Copy>& copies) {
  absl::InlinedVector<Holdings::Entry*, 2> used;
  const auto find = [&](cache::Position position) -> const cache::Range* {
    const auto at = holdings_.ranges().find(position);
    if (at == holdings_.ranges().end() || !at->second.id) return nullptr;
    if (used.empty() || used.back() != &at->second) used.push_back(&at->second);
    return at->second.range.get();
  };
  Span touched;
  auto outcome = cache::look_up(find, read, being_written_.empty() ? nullptr : &touched);

  const Key& key = subject_of(read);
  const auto place = FillPolicy::Place::of(key.bytes);
  const uint32_t streak = policy_.on_read(session, place, key);
  if (auto* miss = std::get_if<cache::Miss>(&outcome)) {
    missed_ = {std::move(*miss), place, streak};
    return std::nullopt;
  }
  if (now >= holdings_.lease_end() || is_being_written(touched)) return std::nullopt;

  auto& result = std::get<Result>(outcome);
  policy_.on_hit(place, result.nodes.packed.size());
  for (Holdings::Entry* entry : used) on_hit(now, *entry, streak, largest_copy, copies);
  return std::move(result);
}

void Cache::on_hit(Instant now, Holdings::Entry& entry, uint32_t streak, size_t largest_copy,
                   std::vector<wire::Copy>& copies) {
  entry.used = true;
  entry.patches = 0;
  entry.viewed = entry.viewed || streak > 1;
  entry.paid = entry.paid || entry.viewed || entry.hits > 0;
  const size_t bytes = entry.range->bytes();
  const bool wanted = ++entry.hits >= kHitsBeforeCopy + bytes / kCopyBytesPerHit || entry.viewed;
  if (!wanted || copies.size() == kMaxCopiesInAnswer) return;
  if (std::optional<wire::Copy> made = copy(now, entry, largest_copy)) {
    policy_.on_copy(entry.place, bytes);
    copies.push_back(std::move(*made));
  }
}

std::optional<wire::Copy> Cache::copy(Instant now, Holdings::Entry& entry, size_t largest_copy) {
  const size_t bytes = entry.range->bytes();
  if (bytes > largest_copy || !holdings_.can_copy() || is_being_written(entry.range->span()))
    return std::nullopt;
  ++counters_.copies;
  counters_.copy_bytes += bytes;
  return holdings_.copy(now, entry);
}

bool Cache::is_being_written(const Span& span) const {
  bool found = false;
  being_written_.for_overlapping(span, [&](const Span& /*span*/, const Exchange& /*by*/) { found = true; });
  return found;
}

void Cache::before_forwarding(Instant now, wire::Reads& reads) {
  if (!missed_ || fetches_.size() == kMaxFetches) return;
  std::optional<Fetch> fetch = plan_fetch(now, subject_of(reads.reads.front()), std::move(*missed_));
  missed_.reset();
  if (!fetch) return;
  fetch->exchange = {reads.route, reads.session.id, reads.tag};
  reads.fill = {fetch->bounds, fetch->miss.key, fetch->miss.reverse, fetch->plan.budget,
                fetch->stale ? wire::checksum_of(fetch->stale->nodes()) : 0};
  fetches_.push_back(std::move(*fetch));
}

std::optional<Cache::Fetch> Cache::plan_fetch(Instant now, const Key& key, Missed missed) {
  Fetch fetch{.miss = std::move(missed.miss), .place = missed.place};
  const cache::Position position = fetch.miss.position();
  const auto is_fetching = [&](const Fetch& other) { return position.within(other.bounds); };
  if (std::any_of(fetches_.begin(), fetches_.end(), is_fetching)) return std::nullopt;

  if (const auto stale = holdings_.ranges().find(position); stale != holdings_.ranges().end()) {
    fetch.stale = stale->second.range;
    fetch.bounds = fetch.stale->span();
    fetch.plan = {.wide = true, .free = true, .budget = static_cast<uint32_t>(2 * fetch.stale->bytes())};
    holdings_.forget(stale);
    return fetch;
  }

  if (key.empty()) return std::nullopt;
  fetch.bounds = fetch.subtree = subtree_at(key, 1);
  const bool in_subtree = position.within(fetch.bounds);
  const auto plan = policy_.plan(now, missed.place, missed.streak, in_subtree, holdings_.has_room());
  if (!plan) return std::nullopt;
  fetch.plan = *plan;
  fetch.plan.budget = static_cast<uint32_t>(std::min<size_t>(plan->budget, holdings_.largest_range()));
  if (plan->wide) fetch.bounds = subtree_at(key, 0);
  if (!position.within(fetch.bounds)) return std::nullopt;  // It steps from one global to another.
  narrow(fetch);
  return fetch;
}

// Keeps the bounds clear of what is held or on its way. Small neighbours are fetched again instead, so that a
// subtree doesn't fall into ever more pieces, each of which costs a round trip.
void Cache::narrow(Fetch& fetch) {
  Span& bounds = fetch.bounds;
  const auto avoid = [&](const Span& other) {
    if (!other.overlaps(bounds)) return;
    if (other.end <= fetch.miss.key) {
      bounds.begin = other.end;
    } else {
      bounds.end = other.begin;
    }
  };
  for (const Fetch& other : fetches_) avoid(other.bounds);

  const auto pass_small_neighbours = [&](auto at, auto end) {
    for (size_t passed = 0; at != end && at->second.range->span().overlaps(bounds); ++at) {
      passed += at->second.range->bytes();
      if (passed > fetch.plan.budget / 4) avoid(at->second.range->span());
    }
  };
  const auto after = holdings_.ranges().after(fetch.miss.position());
  pass_small_neighbours(after, holdings_.ranges().end());
  pass_small_neighbours(std::reverse_iterator(after), std::reverse_iterator(holdings_.ranges().begin()));
}

std::optional<wire::Copy> Cache::on_answers(Instant now, wire::Answers& answers, size_t largest_copy) {
  std::optional<wire::Fill> fill = std::exchange(answers.fill, {});
  const Exchange exchange{answers.route, answers.session, answers.tag};
  const auto fetch = std::find_if(fetches_.begin(), fetches_.end(),
                                  [&](const Fetch& each) { return each.exchange == exchange; });
  if (fetch == fetches_.end()) {
    if (fill) holdings_.release(fill->id);
    return std::nullopt;
  }
  if (answers.status == Status::ok && (!fill || !fetch->miss.position().within(fill->span))) {
    ++counters_.fills_declined;
    policy_.on_useless_fill(fetch->place);
  }
  const wire::RangeId id = fill ? fill->id : wire::RangeId();
  const bool copy_at_once = fetch->plan.copy_at_once;
  if (fill) install(*fetch, std::move(*fill));
  fetches_.erase(fetch);

  const auto held = holdings_.find(id);
  if (!copy_at_once || held == holdings_.ranges().end()) return std::nullopt;
  std::optional<wire::Copy> made = copy(now, held->second, largest_copy);
  held->second.paid = held->second.viewed = made.has_value();
  return made;
}

void Cache::install(const Fetch& fetch, wire::Fill&& fill) {
  std::shared_ptr<const cache::Range> range;
  if (!fill.unchanged && !fill.span.empty()) {
    ++counters_.fills;
    counters_.fill_bytes += fill.nodes.packed.size();
    range = cache::Range::make(std::move(fill.span), std::move(fill.nodes));
    if (range && !fetch.stale)
      policy_.on_fill(fetch.place, fetch.plan, range->nodes().packed.size(), range->bytes_in(fetch.subtree));
  } else if (fetch.stale && fetch.stale->span() == fill.span) {
    ++counters_.revalidations;
    range = fetch.stale;
  }
  if (range) {
    holdings_.add(std::move(range), {.id = fill.id, .place = fetch.place});
  } else {
    holdings_.release(fill.id);
  }
}

bool Cache::is_in_flight(const wire::Request& request) const {
  return writes_.contains(Exchange{request.route, request.session.id, request.number.value});
}

void Cache::on_request(Instant now, const wire::Request& request) {
  const Exchange exchange{request.route, request.session.id, request.number.value};
  Write& write = writes_[exchange];
  write.spans = spans_written(request.command);
  std::erase_if(write.spans, [](const Span& span) { return span.empty(); });
  if (write.spans.empty()) return;
  write.command = request.command;
  for (const Span& span : write.spans) {
    being_written_.insert(span, exchange);
    holdings_.ranges().for_overlapping(span,
                                       [&](Holdings::Iterator at) { holdings_.revoke_copies(at->second); });
    policy_.on_write(now, request.session.id, FillPolicy::Place::of(span.begin));
  }
}

void Cache::on_reply(const wire::Reply& reply) {
  const auto found = writes_.find(Exchange{reply.route, reply.session, reply.number.value});
  if (found == writes_.end()) return;
  const Write& write = found->second;
  for (const Span& span : write.spans) being_written_.erase(span, found->first);
  if (reply.result.ok() && !write.spans.empty()) {
    const auto* update = std::get_if<Update>(&write.command);
    const auto* atomic = std::get_if<Atomic>(&write.command);
    // A range may or may not include a write that applied some time ago, and a merge's source isn't here.
    if (reply.repeat || (update == nullptr && atomic == nullptr)) {
      for (const Span& span : write.spans) {
        holdings_.ranges().for_overlapping(span, [&](Holdings::Iterator at) { holdings_.release(at); });
      }
    } else if (update != nullptr) {
      patch(*update);
    } else {
      for (const Update& step : atomic->updates) patch(step);
    }
    holdings_.evict_to_fit();
  }
  writes_.erase(found);
}

// Replies arrive in the order that their requests applied, so doing the same here gives the same data.
void Cache::patch(const Update& update) {
  holdings_.ranges().for_overlapping(span_of(update), [&](Holdings::Iterator at) {
    Holdings::Entry& entry = at->second;
    // Each patch copies the range, which is a waste for one that is written and no longer read.
    const bool keep =
        entry.id && ++entry.patches <= kMaxUnreadPatches && entry.range->bytes() <= kMaxPatchedBytes;
    if (auto patched = keep ? entry.range->updated(update) : nullptr) {
      holdings_.replace(at, std::move(patched));
    } else {
      holdings_.release(at);
    }
  });
}

void Cache::on_recall(Instant now, const wire::Recall& recall) {
  if (recall.all) holdings_.make_all_stale();
  for (const wire::RangeId id : recall.ranges) {
    const auto at = holdings_.find(id);
    if (at == holdings_.ranges().end()) continue;
    ++counters_.recalls;
    policy_.on_recall(now, at->second.place, at->second.paid);
    holdings_.forget(at);
  }
}

void Cache::on_detached() {
  holdings_.make_all_stale();
  writes_.clear();
  being_written_ = {};
  fetches_.clear();
}

void Cache::on_lease(Instant end) {
  if (planted(Bug::stale_cache_lease)) end += 5s;
  holdings_.set_lease_end(std::max(end, holdings_.lease_end()));
}

std::vector<wire::RangeId> Cache::take_released() {
  counters_.cache_ranges = holdings_.ranges().size();
  counters_.cache_bytes = holdings_.ranges().bytes();
  return holdings_.take_released();
}

}  // namespace larch::agent

#include "agent/cache/fetcher.h"

#include <algorithm>

#include "base/overloaded.h"

namespace larch::agent {
namespace {

constexpr size_t kMaxFetches = 256;
constexpr size_t kMaxRefreshes = 64;
// The leader grants nothing until the write that caused the recall has applied. Each try waits twice as long.
constexpr Duration kRefreshDelay = 5ms;
constexpr int kRefreshTries = 6;
constexpr int kMostUnreadRefreshes = 4;
constexpr size_t kMostRevalidatedBytes = 128 << 10;
constexpr size_t kRoomToGrow = 4 << 10;

// The subtree of the key's global, with `depth` 0, or of its first subscript, with 1.
Span subtree_at(const Key& key, size_t depth) {
  return Span::subtree({std::string(ancestor_or_self(key.bytes, depth))});
}

// By the first few reads of a batch, the first of which is at `place`.
uint32_t subtrees_named(const std::vector<Read>& reads, FillPolicy::Place place) {
  uint32_t count = 1;
  for (size_t i = 1; i < std::min<size_t>(reads.size(), 8); ++i) {
    const auto next = FillPolicy::Place::of(subject_of(reads[i]).bytes);
    if (next.global == place.global && std::exchange(place.subtree, next.subtree) != next.subtree) ++count;
  }
  return count;
}

FillPolicy::Plan plan_to_fetch_again(bool wide, size_t bytes) {
  return {.wide = wide, .free = true, .budget = static_cast<uint32_t>(2 * bytes + kRoomToGrow)};
}

// Apart from the tags of refreshes, which count up from one.
uint64_t tag_for_lock(RequestNumber lock) { return ~lock.value; }

// Only a carrier for a fill: its answer goes to no client.
wire::Reads own_reads(const wire::Credentials& session, uint64_t tag, const Key& near) {
  return {.session = session, .tag = tag, .reads = {Get{Key::of(near.name())}}};
}

std::shared_ptr<const cache::Range> part_of(const std::shared_ptr<const cache::Range>& whole,
                                            const Span& part) {
  if (part == whole->span()) return whole;
  return cache::Range::make(part, part.empty() ? Nodes() : whole->nodes_in(part));
}

}  // namespace

const Key& subject_of(const Read& read) {
  return std::visit(Overloaded{[](const Page& page) -> const Key& { return page.root; },
                               [](const auto& other) -> const Key& { return other.key; }},
                    read);
}

void Fetcher::on_miss(Instant now, Missed missed, wire::Reads& reads) {
  Fetch fetch{.miss = std::move(missed.miss), .place = missed.place};
  learn_from_gap(fetch.miss.position());
  if (can_fetch(fetch.miss.position()) && choose_bounds(now, reads, missed.streak, fetch)) {
    fetches_.push_back(ask(std::move(fetch), reads));
  }
}

void Fetcher::learn_from_gap(cache::Position position) {
  const auto after = holdings_.ranges().after(position);
  if (after == holdings_.ranges().begin() || after == holdings_.ranges().end()) return;
  const Holdings::Entry& before = std::prev(after)->second;
  if (!before.id || before.id != after->second.id) return;
  ++counters_.gap_misses;
  policy_.reach(before.place)
      .on_read_between(before.cut, {before.range->span().end, after->first}, position.key);
}

bool Fetcher::can_fetch(cache::Position position) const {
  const auto is_fetching = [&](const Fetch& other) { return position.within(other.bounds); };
  return fetches_.size() < kMaxFetches && std::none_of(fetches_.begin(), fetches_.end(), is_fetching);
}

bool Fetcher::choose_bounds(Instant now, const wire::Reads& reads, uint32_t streak, Fetch& fetch) {
  const cache::Position position = fetch.miss.position();
  if (const auto stale = holdings_.ranges().find(position); stale != holdings_.ranges().end()) {
    take_stale(stale, fetch);
    return true;
  }
  for (const Refresh& refresh : refreshes_) {
    if (!position.within(refresh.span)) continue;
    fetch.bounds = refresh.span;
    fetch.plan = refresh.plan;
    return true;
  }

  const Key& key = subject_of(reads.reads.front());
  if (key.empty()) return false;
  fetch.subtree = subtree_at(key, 1);
  const auto plan = policy_.plan(now,
                                 {reads.session.id, fetch.place, streak, position.within(fetch.subtree),
                                  subtrees_named(reads.reads, fetch.place)},
                                 holdings_.has_room());
  if (!plan) return false;
  follow(*plan, fetch);
  fetch.bounds = plan->wide ? subtree_at(key, 0) : fetch.subtree;
  if (!position.within(fetch.bounds)) return false;  // It steps from one global to another.
  narrow(fetch);
  return true;
}

void Fetcher::follow(const FillPolicy::Plan& plan, Fetch& fetch) const {
  fetch.plan = plan;
  fetch.plan.budget = static_cast<uint32_t>(std::min<size_t>(plan.budget, holdings_.largest_range()));
}

std::optional<wire::Reads> Fetcher::fetch_for_lock(const wire::Request& request, const Key& name) {
  const uint64_t tag = tag_for_lock(request.number);
  if (name.bytes.size() > kMaxKeyBytes || ancestor_of(name.bytes, 0).empty() ||
      !Span::subtree({}).contains(name.bytes) || for_locks_.size() == kMaxFetches ||
      for_locks_.contains(Exchange{{}, request.session.id, tag})) {
    return std::nullopt;
  }
  const cache::Position position{name.bytes};
  const auto held = holdings_.ranges().find(position);
  const bool known = held != holdings_.ranges().end() && !held->second.borrowed;
  if ((known && held->second.id) || !can_fetch(position)) return std::nullopt;
  const auto place = FillPolicy::Place::of(name.bytes);
  const auto plan = policy_.plan_for_lock(request.session.id, place, name);
  if (!plan || (!plan->borrowed && ancestor_of(name.bytes, 1).empty())) return std::nullopt;

  Fetch fetch{.miss = {name.bytes}, .place = place};
  if (plan->borrowed) {
    fetch.bounds = Span::subtree(name);
    follow(*plan, fetch);
  } else if (known) {
    take_stale(held, fetch);
  } else {
    fetch.bounds = fetch.subtree = subtree_at(name, 1);
    follow(*plan, fetch);
    narrow(fetch);
  }
  ++counters_.fetches_with_locks;
  wire::Reads reads = own_reads(request.session, tag, name);
  reads.for_lock = request.number;
  fetch = ask(std::move(fetch), reads);
  for_locks_.emplace(Exchange(fetch.exchange), std::move(fetch));
  return reads;
}

bool Fetcher::awaits_borrowed_range() const {
  return std::ranges::any_of(for_locks_, [](const auto& each) { return each.second.plan.borrowed; });
}

bool Fetcher::keep_grant(wire::Reply& reply) {
  const auto fetch = for_locks_.find(Exchange{{}, reply.session, tag_for_lock(reply.number)});
  // Each copy of a lock call gets a reply, and any of them may be the one that the client still awaits.
  if (fetch == for_locks_.end() || !reply.result.ok() || fetch->second.grant) return false;
  fetch->second.grant = std::move(reply);
  return true;
}

// Takes a stale range, with the pieces that adjoin it, so that one round trip revalidates them all.
void Fetcher::take_stale(Holdings::Iterator stale, Fetch& fetch) {
  size_t bytes = stale->second.range->bytes();
  const auto joins = [&](Holdings::Iterator before, Holdings::Iterator added) {
    const bool adjoin = before->second.range->span().end == std::next(before)->first;
    if (!adjoin || added->second.id || !added->second.wide || bytes > kMostRevalidatedBytes) return false;
    bytes += added->second.range->bytes();
    return true;
  };
  const bool wide = stale->second.wide;
  auto first = stale;
  auto last = std::next(stale);
  while (wide && last != holdings_.ranges().end() && joins(std::prev(last), last)) ++last;
  while (wide && first != holdings_.ranges().begin() && joins(std::prev(first), std::prev(first))) --first;

  fetch.bounds = {first->first, std::prev(last)->second.range->span().end};
  fetch.plan = plan_to_fetch_again(wide, bytes);
  fetch.stale.emplace();
  while (first != last) {
    fetch.stale->packed += first->second.range->nodes().packed;
    holdings_.forget(first++);
  }
}

// Keeps the bounds clear of what is held or on its way. Small neighbours are fetched again instead, so that a
// subtree doesn't fall into ever more pieces, each of which costs a round trip.
void Fetcher::narrow(Fetch& fetch) {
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
      if (passed > fetch.plan.budget / 4 || at->second.wide) avoid(at->second.range->span());
    }
  };
  const auto after = holdings_.ranges().after(fetch.miss.position());
  pass_small_neighbours(after, holdings_.ranges().end());
  pass_small_neighbours(std::reverse_iterator(after), std::reverse_iterator(holdings_.ranges().begin()));
}

Fetcher::Fetch Fetcher::ask(Fetch fetch, wire::Reads& reads) const {
  fetch.exchange = {reads.route, reads.session.id, reads.tag};
  reads.fill = {fetch.bounds,
                fetch.miss.key,
                fetch.miss.reverse,
                fetch.plan.budget,
                fetch.stale ? wire::checksum_of(*fetch.stale) : fill::wish_for(fetch.plan.cut.wish()),
                fetch.plan.wide,
                piece_bytes_};
  return fetch;
}

std::optional<Fetcher::Fetch> Fetcher::take(const Exchange& exchange) {
  if (auto for_lock = for_locks_.extract(exchange)) return std::move(for_lock.mapped());
  const auto found = std::find_if(fetches_.begin(), fetches_.end(),
                                  [&](const Fetch& each) { return each.exchange == exchange; });
  if (found == fetches_.end()) return std::nullopt;
  Fetch fetch = std::move(*found);
  fetches_.erase(found);
  return fetch;
}

Fetcher::Arrived Fetcher::on_answers(wire::Answers& answers) {
  std::optional<wire::Fill> fill = std::exchange(answers.fill, {});
  std::optional<Fetch> found = take({answers.route, answers.session, answers.tag});
  if (!found) {
    if (fill) release(*fill);
    return {};
  }
  Fetch& fetch = *found;
  if (answers.status == Status::ok && (!fill || !fetch.miss.position().within(fill->span))) {
    ++counters_.fills_declined;
    policy_.on_useless_fill(fetch.place);
  }
  if (!fill) return {.grant = std::move(fetch.grant)};

  std::erase_if(refreshes_, [&](const Refresh& refresh) { return refresh.span == fill->span; });
  install(fetch, *fill);
  const auto held = holdings_.ranges().find(fetch.miss.position());
  const bool to_copy = fetch.plan.copy_at_once && held != holdings_.ranges().end() && held->second.id;
  return {to_copy ? &held->second : nullptr, std::move(fetch.grant)};
}

void Fetcher::install(Fetch& fetch, wire::Fill& fill) {
  const bool revalidated = fill.unchanged && fetch.stale && fetch.bounds == fill.span;
  ++(revalidated ? counters_.revalidations : counters_.fills);
  counters_.fill_bytes += fill.nodes.packed.size();
  std::optional<fill::Contents> contents = fill::unpack(std::move(revalidated ? *fetch.stale : fill.nodes));
  const auto whole = contents ? cache::Range::make(fill.span, std::move(contents->nodes)) : nullptr;
  if (!whole || fill.unchanged != revalidated) {
    release(fill);
    return;
  }
  if (!fetch.subtree.empty()) {
    policy_.on_fill(fetch.place, fetch.plan, whole->nodes().packed.size(),
                    whole->bytes_in(fetch.subtree) + contents->bytes_in_gaps);
  }
  Holding holding{.id = fill.id,
                  .place = fetch.place,
                  .wide = fetch.plan.wide || (!fill.cuts.empty() && !fetch.plan.borrowed),
                  .borrowed = fetch.plan.borrowed,
                  .cut = fetch.plan.cut,
                  .unread_refreshes = fetch.unread_refreshes};
  if (!fill.cuts.empty()) holding.cut = {};
  if (!contents->gaps.empty()) ++counters_.fills_with_gaps;
  for (const Span& piece : wire::pieces_of(fill)) {
    hold(part_of(whole, piece), contents->gaps, fetch.miss.key, holding);
    ++holding.id;
  }
  holdings_.evict_to_fit();
}

// Holds what one id leases: whole, or in parts around its gaps. A trial makes gaps, but keeps their nodes.
void Fetcher::hold(const std::shared_ptr<const cache::Range>& range, std::vector<Span> gaps,
                   std::string_view wanted, Holding holding) {
  const bool tries = holding.cut.on_trial && gaps.empty();
  if (tries) gaps = fill::gaps_in(range->nodes(), holding.cut.ends, wanted);
  if (gaps.empty()) holding.cut = {};
  const std::vector<Span> parts = fill::parts_of(range->span(), gaps);
  if (parts.empty()) return holdings_.release(holding.id);
  for (const Span& part : parts) holdings_.add(part_of(range, part), holding);
  if (!tries || gaps.empty()) return;

  policy_.reach(holding.place).on_trial_fill();
  holding.unread_middle = true;
  for (const Span& middle : gaps) holdings_.add(part_of(range, middle), holding);
}

void Fetcher::release(const wire::Fill& fill) {
  for (size_t piece = 0; piece <= fill.cuts.size(); ++piece) holdings_.release(fill.id + piece);
}

void Fetcher::on_recall(Instant now, const Holdings::Entry& entry) {
  if (!entry.wide || entry.unread_refreshes == kMostUnreadRefreshes || refreshes_.size() == kMaxRefreshes ||
      !policy_.is_calm(now, entry.place)) {
    return;
  }
  refreshes_.push_back({entry.range->span(), entry.place, plan_to_fetch_again(true, entry.range->bytes()),
                        entry.unread_refreshes + 1, now + kRefreshDelay});
}

std::optional<wire::Reads> Fetcher::next_refresh(Instant now, const wire::Credentials& session) {
  std::erase_if(refreshes_,
                [&](const Refresh& each) { return each.due <= now && each.tries == kRefreshTries; });
  for (Refresh& refresh : refreshes_) {
    if (refresh.due > now) continue;
    refresh.due = now + kRefreshDelay * (1 << ++refresh.tries);
    const std::string& begin = refresh.span.begin;
    if (!can_fetch({begin})) continue;
    wire::Reads reads = own_reads(session, ++last_tag_, Key{begin});
    fetches_.push_back(ask({.bounds = refresh.span,
                            .miss = {begin},
                            .place = refresh.place,
                            .plan = refresh.plan,
                            .unread_refreshes = refresh.unread_refreshes},
                           reads));
    return reads;
  }
  return std::nullopt;
}

void Fetcher::clear() {
  fetches_.clear();
  for_locks_.clear();
  refreshes_.clear();
}

}  // namespace larch::agent

#include "agent/cache/fetcher.h"

#include <algorithm>

#include "base/overloaded.h"
#include "fill/packing.h"
#include "fill/pieces.h"

namespace larch::agent {
namespace {

constexpr size_t kMaxFetches = 256;
constexpr size_t kMaxFetchesAhead = 1024;
constexpr size_t kBytesPerFetch = 128;  // Beside its nodes.
constexpr Duration kLongestLead = 2s;   // A record that is unread by then has been passed over.
constexpr size_t kMaxHoles = 128;
constexpr int kMostUnreadRefills = 16;  // A hole then waits for a miss.
// A shorter one has only held up a writer. One may be chance, but two in a row are a counter.
constexpr Duration kShortestUsefulLease = 20ms;
// Runs can guess from a hole, so a piece that keeps being written is not filled again unasked.
constexpr Duration kShortestLeaseBesideRuns = 60s;
constexpr int kRefillsPerShortLease = kMostUnreadRefills / 2;
constexpr size_t kMostRevalidatedBytes = 128 << 10;
constexpr size_t kRoomToGrow = 4 << 10;

Span subtree_at(const Key& key, size_t depth) {
  return Span::subtree({std::string(ancestor_or_self(key.bytes, depth))});
}

Span record_of(const Key& key, FillPolicy::Place place) {
  return place.record == place.file ? Span::node(key) : subtree_at(key, place.depth + 1);
}

// By the first few reads of a batch, the first of which is at `place`.
uint32_t records_named(const FillPolicy& policy, const std::vector<Read>& reads, FillPolicy::Place place) {
  uint32_t count = 1;
  for (size_t i = 1; i < std::min<size_t>(reads.size(), 8); ++i) {
    const auto next = policy.place_of(subject_of(reads[i]).bytes);
    if (next.file == place.file && std::exchange(place.record, next.record) != next.record) ++count;
  }
  return count;
}

// Apart from the tags of refills, which count up from one.
wire::ReadsId tag_for_lock(RequestNumber lock) { return {~lock.value}; }

// Only a carrier for a fill: its answer goes to no client.
wire::Reads own_reads(const wire::Credentials& session, wire::ReadsId tag, const Key& near) {
  return {.session = session, .tag = tag, .reads = {Get{Key::of(near.name())}}};
}

std::shared_ptr<const cache::Range> part_of(const std::shared_ptr<const cache::Range>& whole,
                                            const Span& part) {
  return part == whole->span() ? whole : cache::Range::make(part, whole->nodes_in(part));
}

}  // namespace

const Key& subject_of(const Read& read) {
  static const Key kNone;
  return std::visit(Overloaded{[](const Page& page) -> const Key& { return page.root; },
                               [](const Claim& /*claim*/) -> const Key& { return kNone; },
                               [](const Guess& /*guess*/) -> const Key& { return kNone; },
                               [](const auto& other) -> const Key& { return other.key; }},
                    read);
}

void Fetcher::on_miss(Instant now, Missed missed, wire::Reads& reads) {
  Fetch fetch{.miss = std::move(missed.miss), .place = missed.place, .asked_at = now};
  if (records_ahead_.contains(missed.place.record)) return;
  if (can_fetch(fetch.miss.position()) && choose_bounds(now, reads, missed, fetch)) {
    fetches_.push_back(ask(std::move(fetch), reads));
  }
}

bool Fetcher::can_fetch(cache::Position position) const {
  const auto is_fetching = [&](const Fetch& other) { return position.within(other.bounds); };
  return fetches_.size() < kMaxFetches && std::none_of(fetches_.begin(), fetches_.end(), is_fetching);
}

bool Fetcher::choose_bounds(Instant now, const wire::Reads& reads, const Missed& missed, Fetch& fetch) {
  const uint32_t streak = missed.streak;
  const cache::Position position = fetch.miss.position();
  const Key& key = subject_of(reads.reads.front());
  if (key.empty()) return false;
  const Span record = record_of(key, fetch.place);
  // A loop that counts through a file steps from record to record too, and so off the end of a wide fill.
  const auto before = holdings_.ranges().find({record.begin, true});
  const bool reads_on =
      before != holdings_.ranges().end() && before->second.wide && before->second.was_read && streak <= 1;
  const FillPolicy::Miss miss{reads.session.id,
                              fetch.place,
                              streak,
                              position.within(record) && !reads_on,
                              records_named(policy_, reads.reads, fetch.place),
                              reads.route && !missed.is_on_trail};
  if (!policy_.is_worth_a_fill(miss)) return false;
  if (const auto stale = holdings_.ranges().find(position); stale != holdings_.ranges().end()) {
    bound_by_stale(stale, fetch);
    return true;
  }
  follow(policy_.plan(now, miss), fetch);
  fetch.bounds = fetch.plan.wide ? subtree_at(key, fetch.place.depth) : record;
  if (!position.within(fetch.bounds)) {  // It steps out of the file.
    fetch.bounds = subtree_at(key, 0);
    if (!position.within(fetch.bounds)) return false;
  }
  narrow(fetch);
  return true;
}

void Fetcher::follow(const FillPolicy::Plan& plan, Fetch& fetch) const {
  fetch.plan = plan;
  fetch.plan.budget = static_cast<uint32_t>(std::min<size_t>(plan.budget, holdings_.largest_range()));
}

std::optional<wire::Reads> Fetcher::fetch_for_lock(const wire::Request& request, const Key& name) {
  const wire::ReadsId tag = tag_for_lock(request.number);
  if (name.bytes.size() > kMaxKeyBytes || ancestor_of(name.bytes, 0).empty() ||
      !Span::subtree({}).contains(name.bytes) || for_locks_.size() == kMaxFetches ||
      for_locks_.contains(Exchange{{}, request.session.id, tag})) {
    return std::nullopt;
  }
  const cache::Position position{name.bytes};
  const auto held = holdings_.ranges().find(position);
  const bool known = held != holdings_.ranges().end() && !held->second.borrowed;
  if ((known && held->second.id) || !can_fetch(position)) return std::nullopt;
  const auto place = policy_.place_of(name.bytes);
  const auto plan = policy_.plan_for_lock(request.session.id, place);
  if (!plan) return std::nullopt;

  Fetch fetch{.miss = {name.bytes}, .place = place};
  bound_by_record(name, *plan, fetch);
  if (!fetch.stale) narrow(fetch);
  ++counters_.fetches_with_locks;
  wire::Reads reads = own_reads(request.session, tag, name);
  reads.for_lock = request.number;
  fetch = ask(std::move(fetch), reads);
  for_locks_.emplace(Exchange(fetch.exchange), std::move(fetch));
  return reads;
}

void Fetcher::bound_by_record(const Key& key, const FillPolicy::Plan& plan, Fetch& fetch) {
  const auto stale = holdings_.ranges().find({key.bytes});
  if (stale != holdings_.ranges().end() && !stale->second.borrowed && !stale->second.wide)
    return bound_by_stale(stale, fetch);
  fetch.bounds = record_of(key, fetch.place);
  follow(plan, fetch);
}

Trail::Outcome Fetcher::fetch_ahead(Instant now, const wire::Credentials& session, const Key& record,
                                    size_t bytes, std::vector<wire::Reads>& asks) {
  if (record.bytes.size() >= kMaxKeyBytes || holdings_.holds({record.bytes})) return Trail::Outcome::needless;
  const auto place = policy_.place_of(record.bytes);
  if (place.record == place.file || records_ahead_.contains(place.record)) return Trail::Outcome::needless;
  const auto plan = policy_.plan_for_trail(now, place);
  bytes += kBytesPerFetch;
  if (!plan || ahead_.size() == kMaxFetchesAhead || !window_.has_room(bytes)) return Trail::Outcome::no_room;

  Fetch fetch{.miss = {record.bytes}, .place = place, .asked_at = now, .bytes_ahead = bytes};
  bound_by_record(record, *plan, fetch);
  fetch.plan.budget =
      static_cast<uint32_t>(std::min<size_t>(fetch.plan.budget, AheadWindow::kMostOverrun * bytes));
  fetch = ask(std::move(fetch), asks.emplace_back(own_reads(session, ++last_tag_, record)));
  ahead_.emplace(Exchange(fetch.exchange), std::move(fetch));
  records_ahead_.insert(place.record);
  window_.on_asked(bytes);
  ++counters_.fetches_ahead;
  return Trail::Outcome::asked;
}

bool Fetcher::keep_grant(wire::Reply& reply) {
  const auto fetch = for_locks_.find(Exchange{{}, reply.session, tag_for_lock(reply.number)});
  // Each copy of a lock call gets a reply, and any of them may be the one that the client still awaits.
  if (fetch == for_locks_.end() || !reply.result.ok() || fetch->second.grant) return false;
  fetch->second.grant = std::move(reply);
  return true;
}

// With the stale pieces that adjoin it, so that one round trip does for all, and with the fragments that
// earlier holes have left beside it.
void Fetcher::bound_by_stale(Holdings::Iterator stale, Fetch& fetch) {
  size_t bytes = stale->second.range->bytes();
  const auto joins = [&](Holdings::Iterator before, Holdings::Iterator added) {
    const Holdings::Entry& piece = added->second;
    const bool adjoin = before->second.range->span().end == std::next(before)->first;
    const bool is_sound = piece.id && piece.range->packed().size() >= piece_bytes_;
    if (!adjoin || is_sound || !piece.wide || bytes > kMostRevalidatedBytes) return false;
    bytes += piece.range->bytes();
    return true;
  };
  const bool wide = stale->second.wide;
  auto first = stale;
  auto last = std::next(stale);
  while (wide && last != holdings_.ranges().end() && joins(std::prev(last), last)) ++last;
  while (wide && first != holdings_.ranges().begin() && joins(std::prev(first), std::prev(first))) --first;

  fetch.bounds = {first->first, std::prev(last)->second.range->span().end};
  fetch.plan = {.wide = wide, .budget = static_cast<uint32_t>(2 * bytes + kRoomToGrow)};
  fetch.stale.emplace();
  for (; first != last; ++first) fetch.stale->packed += first->second.range->packed();
}

// Keeps the bounds clear of what is held or on its way. Small neighbours are fetched again instead, so that a
// record doesn't fall into ever more pieces, each of which costs a round trip.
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
      if (!at->second.id) continue;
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
                fetch.stale ? wire::checksum_of(*fetch.stale) : 0,
                fetch.plan.wide,
                piece_bytes_,
                static_cast<uint32_t>(fetch.place.depth)};
  return fetch;
}

std::optional<Fetcher::Fetch> Fetcher::take(const Exchange& exchange) {
  if (auto for_lock = for_locks_.extract(exchange)) return std::move(for_lock.mapped());
  if (auto ahead = ahead_.extract(exchange)) return std::move(ahead.mapped());
  const auto found = std::find_if(fetches_.begin(), fetches_.end(),
                                  [&](const Fetch& each) { return each.exchange == exchange; });
  if (found == fetches_.end()) return std::nullopt;
  Fetch fetch = std::move(*found);
  fetches_.erase(found);
  return fetch;
}

std::optional<wire::Reply> Fetcher::on_answers(Instant now, wire::Answers& answers) {
  const std::optional<wire::Fill> fill = std::exchange(answers.fill, {});
  std::optional<Fetch> fetch = take({answers.route, answers.session, answers.tag});
  if (!fetch) {
    if (fill) on_unasked(now, *fill);
    return {};
  }
  if (fetch->asked_at) window_.on_round_trip(now - *fetch->asked_at);
  const bool is_ahead = fetch->bytes_ahead > 0;
  if (fetch->asked_at && fill && !is_ahead && !fetch->stale)
    policy_.on_fill(fetch->plan, fill->packed.size(), now - *fetch->asked_at);
  if (is_ahead) {
    records_ahead_.erase(fetch->place.record);
    window_.on_answered(now, fetch->bytes_ahead,
                        fill ? now - fetch->asked_at.value_or(now) : Duration::max());
  }
  if (fill && is_ahead && (fill->span.empty() || holdings_.holds(fetch->miss.position()))) {
    release(*fill);  // Or it would take the place of a wider range that has come meanwhile.
  } else if (fill) {
    install(now, *fetch, *fill);
  } else if (answers.status == Status::ok) {
    ++counters_.fills_declined;
    if (!fetch->stale) policy_.on_loss(fetch->place, 0);
  }
  return std::move(fetch->grant);
}

// The leader fills the holes that it made while the lease had lapsed. Once one is released, it stops.
void Fetcher::on_unasked(Instant now, const wire::Fill& fill) {
  std::optional<Fetch> fetch = plan_refill(now, fill.span.begin, holdings_.ranges().find({fill.span.begin}));
  if (!fetch || fetch->bounds != fill.span || fill.unchanged) return release(fill);
  ++counters_.refills_unasked;
  install(now, *fetch, fill);
}

void Fetcher::install(Instant now, Fetch& fetch, const wire::Fill& fill) {
  const bool revalidated = fill.unchanged && fetch.stale && fetch.bounds == fill.span;
  ++(revalidated ? counters_.revalidations : counters_.fills);
  counters_.fill_bytes += fill.packed.size();
  std::optional<Nodes> nodes = revalidated ? std::move(fetch.stale) : fill::unpack(fill.packed);
  const auto whole = nodes ? cache::Range::make(fill.span, std::move(*nodes)) : nullptr;
  if (!whole || fill.unchanged != revalidated) return release(fill);

  const bool overflowed =
      fill.span != fetch.bounds && !fetch.plan.wide && !fetch.stale && fetch.bytes_ahead == 0;
  if (overflowed) policy_.on_overflow(fetch.place, fill.span);
  Holding holding{.place = overflowed ? policy_.place_of(fetch.miss.key) : fetch.place,
                  .wide = fetch.plan.wide || overflowed,
                  .refilled = fetch.stale.has_value(),
                  .ahead = fetch.bytes_ahead > 0,
                  .unread_refills = fetch.unread_refills,
                  .since = now,
                  .viewed = fetch.bytes_ahead > 0};
  for (const Span& hole : fill.left_out) {
    ++counters_.keys_left_out;
    if (!holding.wide) continue;
    holdings_.add(part_of(whole, hole), holding);
    note_hole(hole.begin);
  }
  holding.id = fill.id;
  for (const Span& piece : fill::pieces_of(fill)) {
    holding.is_extra = fetch.plan.wide && !fetch.stale && !fetch.miss.position().within(piece);
    holdings_.add(part_of(whole, piece), holding);
    ++holding.id;
  }
  holdings_.evict_to_fit(policy_);
}

void Fetcher::release(const wire::Fill& fill) {
  for (const wire::RangeId id : fill::ranges_of(fill)) holdings_.release(id);
}

void Fetcher::on_recall(Instant now, Holdings::Iterator range, bool runs_guess) {
  Holdings::Entry& entry = range->second;
  if (entry.ahead && !entry.was_read && now < entry.since + kLongestLead) policy_.on_spoilt(now, entry.place);
  const bool is_churning = now < entry.since + kShortestUsefulLease;
  if (!entry.wide || !entry.refilled || is_churning) policy_.on_loss(entry.place, entry.range->bytes());
  if (!entry.wide) return holdings_.forget(range);
  if (is_churning) entry.unread_refills += kRefillsPerShortLease;
  if (runs_guess && entry.refilled && now < entry.since + kShortestLeaseBesideRuns)
    entry.unread_refills = kMostUnreadRefills;
  holdings_.make_stale(range);
  note_hole(range->first);
}

void Fetcher::note_hole(const std::string& begin) {
  if (holes_.size() < kMaxHoles) holes_.push_back(begin);
}

std::optional<Fetcher::Fetch> Fetcher::plan_refill(Instant now, const std::string& begin,
                                                   Holdings::Iterator found) {
  if (found == holdings_.ranges().end()) return std::nullopt;
  const Holdings::Entry& hole = found->second;
  if (hole.id || hole.unread_refills >= kMostUnreadRefills || !policy_.may_fetch_ahead(now, hole.place))
    return std::nullopt;
  return Fetch{.bounds = hole.range->span(),
               .miss = {begin},
               .place = hole.place,
               .plan = {.wide = hole.wide},
               .stale = Nodes{},
               .unread_refills = hole.unread_refills + 1};
}

std::vector<wire::Reads> Fetcher::fill_holes(Instant now, const wire::Credentials& session) {
  std::vector<wire::Reads> refills;
  for (const std::string& begin : std::exchange(holes_, {})) {
    const auto hole = holdings_.ranges().find({begin});
    std::optional<Fetch> fetch = can_fetch({begin}) ? plan_refill(now, begin, hole) : std::nullopt;
    if (!fetch) continue;
    bound_by_stale(hole, *fetch);
    fetches_.push_back(
        ask(std::move(*fetch), refills.emplace_back(own_reads(session, ++last_tag_, Key{begin}))));
    ++counters_.refills;
  }
  return refills;
}

void Fetcher::clear() {
  fetches_.clear();
  for_locks_.clear();
  ahead_.clear();
  records_ahead_.clear();
  window_ = {};
  holes_.clear();
}

}  // namespace larch::agent

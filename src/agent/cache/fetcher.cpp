#include "agent/cache/fetcher.h"

#include <algorithm>

#include "base/check.h"
#include "base/overloaded.h"
#include "fill/packing.h"
#include "fill/pieces.h"

namespace larch::agent {
namespace {

constexpr size_t kMaxFetches = 256;
constexpr uint32_t kMostRecordsForMiss = 64;
constexpr size_t kBytesPerRecord = 32;  // Beside its nodes.
constexpr size_t kLargestLead = 128 << 10;
constexpr int kSpoiltRecordCost = 16;
constexpr Duration kLongestLead = 2s;  // A record that is unread by then has been passed over.
constexpr size_t kMaxHoles = 128;
constexpr int kMostUnreadRefills = 16;  // A hole then waits for a miss.
// A shorter one has only held up a writer. One may be chance, but two in a row are a counter.
constexpr Duration kShortestUsefulLease = 20ms;
// Runs can guess from a hole, so a piece that keeps being written is not filled again unasked.
constexpr Duration kShortestLeaseBesideRuns = 60s;
constexpr int kRefillsPerShortLease = kMostUnreadRefills / 2;
constexpr size_t kMostRevalidatedBytes = 128 << 10;
constexpr size_t kRoomToGrow = 4 << 10;
constexpr size_t kMostUnreported = 8;
constexpr Duration kLongestWaitForMiss = 250ms;
constexpr size_t kMostGaps = 16;  // In a stop.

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
  const Key record{std::string(ancestor_of(subject_of(reads.reads.front()).bytes, missed.place.depth + 1))};
  if (holdings_.follows()) {
    if (travels_.has_paused(now, reads.session.id)) on_end_of_action(reads.session);
    missed_at_ = now;
    travels_.on_miss(now, reads.session.id, fetch.miss.position(), record);
  }
  if (!can_fetch(fetch.miss.position())) return;
  const bool is_in_record = !record.empty() && fetch.miss.position().within(Span::subtree(record));
  fill::Pursuit pursuit =
      is_in_record ? guide_.on_miss(reads.session.id, record, missed.place) : fill::Pursuit{record};
  if (guide_.on_their_way().contains(record.bytes) ||
      !choose_bounds(now, reads, missed, pursuit.step != 0, fetch))
    return;
  fetches_.push_back(ask(std::move(fetch), reads));
  pursue(pursuit, reads);
}

// The miss's own answer waits for these records, so on a thin link they are few.
void Fetcher::pursue(fill::Pursuit& pursuit, wire::Reads& reads) {
  pursuit.most_records = kMostRecordsForMiss;
  pursuit.budget = static_cast<uint32_t>(std::min(window_.size(), holdings_.largest_range()));
  if (!unreported_.empty()) {
    pursuit.itinerary = std::move(unreported_.front().second);
    unreported_.pop_front();
  }
  if (guide_.equip(pursuit) || holdings_.follows()) reads.fill.value().pursuit = codec::encode(pursuit);
}

void Fetcher::on_first_read(Instant now, const wire::Credentials& session, cache::Position position) {
  if (!holdings_.follows()) return;
  if (travels_.has_paused(now, session.id)) on_end_of_action(session);
  travels_.on_first_read(now, session.id, position);
}

void Fetcher::on_end_of_action(const wire::Credentials& session) {
  std::optional<fill::Itinerary> itinerary = travels_.finish(session.id);
  if (!itinerary) return;
  LARCH_CHECK(holdings_.follows() && unreported_.size() <= kMostUnreported);
  if (unreported_.size() == kMostUnreported) unreported_.pop_front();
  unreported_.emplace_back(session, *std::move(itinerary));
}

// An itinerary rides on the next miss, so that a busy server gets no message more. An idle agent sends it.
std::vector<wire::Reads> Fetcher::take_errands(Instant now) {
  if (!unreported_.empty() && !is_thrifty_ && !busy() && now > missed_at_ + kLongestWaitForMiss) {
    auto& [session, itinerary] = unreported_.front();
    wire::Reads& reads = errands_.emplace_back(own_reads(session, ++last_tag_, itinerary.missed.front()));
    reads.fill = {.pursuit = codec::encode(fill::Pursuit{.itinerary = std::move(itinerary)})};
    unreported_.pop_front();
  }
  return std::exchange(errands_, {});
}

// Each part of it that is neither held nor on its way. False if the window is full.
bool Fetcher::fetch_stop(Instant now, const wire::Credentials& session, const fill::Stop& stop) {
  policy_.on_file(stop.span.begin, stop.file_depth);
  const FillPolicy::Place place = policy_.place_of(stop.span.begin);
  if (policy_.is_in_debt(place.file)) return true;
  std::vector<Span> taken{{stop.span.end, stop.span.end}};
  size_t lacked = stop.bytes;
  holdings_.ranges().for_overlapping(stop.span, [&](Holdings::Iterator held) {
    if (!held->second.id) return;
    taken.push_back(held->second.range->span());
    lacked -= std::min(lacked, held->second.range->packed().size());
  });
  for (const Fetch& other : fetches_) {
    if (other.will_fill_bounds() && other.bounds.overlaps(stop.span)) taken.push_back(other.bounds);
  }
  std::ranges::sort(taken, {}, &Span::begin);
  std::vector<Span> gaps;
  std::string_view reached = stop.span.begin;
  for (const Span& next : taken) {
    if (reached < next.begin) gaps.push_back({std::string(reached), next.begin});
    reached = std::max<std::string_view>(reached, next.end);
  }
  if (gaps.empty() || gaps.size() > kMostGaps) return true;
  const auto bytes = static_cast<size_t>(static_cast<double>(lacked) * packing_);
  if (!window_.has_room(bytes) || fetches_.size() + gaps.size() > kMaxFetches / 2) return false;
  for (Span& gap : gaps) {
    Fetch fetch{.bounds = gap,
                .miss = {std::move(gap.begin)},
                .place = place,
                .asked_at = now,
                .bytes_ahead = kBytesPerRecord + bytes / gaps.size()};
    follow({stop.is_wide, static_cast<uint32_t>(stop.bytes + kRoomToGrow)}, fetch);
    window_.on_asked(fetch.bytes_ahead);
    wire::Reads& reads = errands_.emplace_back(own_reads(session, ++last_tag_, Key{stop.span.begin}));
    fetches_.push_back(ask(std::move(fetch), reads));
    ++counters_.fetches_foretold;
  }
  return true;
}

bool Fetcher::awaits_record(cache::Position position) const {
  return std::ranges::any_of(
      fetches_, [&](const Fetch& each) { return each.will_fill_bounds() && position.within(each.bounds); });
}

bool Fetcher::can_fetch(cache::Position position) const {
  const auto is_fetching = [&](const Fetch& other) { return position.within(other.bounds); };
  return fetches_.size() < kMaxFetches && std::none_of(fetches_.begin(), fetches_.end(), is_fetching);
}

bool Fetcher::choose_bounds(Instant now, const wire::Reads& reads, const Missed& missed, bool is_on_walk,
                            Fetch& fetch) {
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
                              reads.route && !is_on_walk};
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
  fetch = ask(std::move(fetch), reads);
  fill::Pursuit pursuit{{std::string(ancestor_of(name.bytes, place.depth + 1))}};
  pursue(pursuit, reads);
  // News keeps it true while the lock is waited for, so it comes at once, as any other.
  if (holdings_.follows()) {
    fetches_.push_back(std::move(fetch));
  } else {
    reads.for_lock = request.number;
    for_locks_.emplace(Exchange(fetch.exchange), std::move(fetch));
  }
  return reads;
}

void Fetcher::bound_by_record(const Key& key, const FillPolicy::Plan& plan, Fetch& fetch) {
  const auto stale = holdings_.ranges().find({key.bytes});
  if (stale != holdings_.ranges().end() && !stale->second.borrowed && !stale->second.wide)
    return bound_by_stale(stale, fetch);
  fetch.bounds = record_of(key, fetch.place);
  follow(plan, fetch);
}

std::vector<wire::Reads> Fetcher::fetch_ahead(Instant now, const wire::Credentials& session) {
  std::vector<wire::Reads> asks;
  guide_.walk_on(
      session.id, 2 * window_.size(), [&](fill::Pursuit& pursuit, const PointerRules::Learnt& along) {
        const size_t bytes = pursuit.leads.size() * along.bytes_a_lead;
        if (ahead_.size() == kMaxFetches || !window_.has_room(bytes)) return false;
        pursuit.most_records = fill::kMaxRecords;
        pursuit.budget =
            static_cast<uint32_t>(std::min(AheadWindow::kMostOverrun * bytes, holdings_.largest_range()));
        guide_.equip(pursuit);
        wire::Reads& reads = asks.emplace_back(own_reads(session, ++last_tag_, pursuit.leads.front().record));
        Fetch fetch = ask({.asked_at = now, .bytes_ahead = bytes, .rule = along.rule.id}, reads);
        reads.fill.value().pursuit = codec::encode(pursuit);
        for (const fill::Lead& lead : pursuit.leads) guide_.on_their_way().insert(lead.record.bytes);
        counters_.fetches_ahead += pursuit.leads.size();
        fetch.leads = std::move(pursuit.leads);
        ahead_.emplace(Exchange(fetch.exchange), std::move(fetch));
        window_.on_asked(bytes);
        return true;
      });
  return asks;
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
  fetch.session = reads.session;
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
  const Duration took = now - fetch->asked_at.value_or(now);
  if (fetch->asked_at) window_.on_round_trip(took);
  if (fill && !fill->span.empty()) {
    if (fetch->asked_at && !fetch->stale) policy_.on_fill(fetch->plan, fill->packed.size(), took);
    install(now, *fetch, *fill);
  } else if (answers.status == Status::ok && fetch->leads.empty()) {
    ++counters_.fills_declined;
    if (!fetch->stale) policy_.on_loss(fetch->place, 0);
  }
  fill::Findings findings;
  size_t bytes = 0;
  if (fill && !fill->findings.empty()) {
    findings = codec::decode<fill::Findings>(fill->findings);
    bytes = install_records(now, answers.session, *fill, findings);
  }
  // A wide fill shows what the link can take.
  if (fill && fetch->plan.wide && !fetch->stale) bytes += fill->packed.size();
  if (!fetch->leads.empty()) {
    for (const fill::Lead& lead : fetch->leads) guide_.on_their_way().erase(lead.record.bytes);
    window_.on_answered(now, fetch->bytes_ahead, fill ? took : Duration::max());
    // Without a fill, not one of them may have fitted.
    const size_t most = AheadWindow::kMostOverrun * fetch->bytes_ahead;
    if (PointerRules::Learnt* along = guide_.rules().find(fetch->rule))
      along->bytes_a_lead =
          std::clamp((along->bytes_a_lead + (fill ? std::min(bytes, most) : most) / fetch->leads.size()) / 2,
                     kBytesPerRecord, kLargestLead);
  } else if (fetch->bytes_ahead > 0) {
    window_.on_answered(now, fetch->bytes_ahead, took);
  } else if (bytes > 0 && fetch->asked_at) {
    window_.on_asked(bytes);
    window_.on_answered(now, bytes, took);
  }
  std::ranges::stable_sort(findings.stops, {}, &fill::Stop::bytes);
  if (!findings.stops.empty()) foretold_.clear();
  for (fill::Stop& stop : findings.stops) foretold_.emplace_back(fetch->session, std::move(stop));
  while (!foretold_.empty() && fetch_stop(now, foretold_.front().first, foretold_.front().second))
    foretold_.pop_front();
  return std::move(fetch->grant);
}

// The leader mends the holes that its recalls have made. Once one is released, it stops.
void Fetcher::on_unasked(Instant now, const wire::Fill& fill) {
  const auto hole = holdings_.ranges().find({fill.span.begin});
  if (hole == holdings_.ranges().end() || !fill.mends || hole->second.recalled != fill.mends ||
      hole->second.unread_refills >= kMostUnreadRefills)
    return release(fill);
  std::shared_ptr<const cache::Range> range = hole->second.range;
  LARCH_CHECK(!holdings_.follows() && !hole->second.id && range->span() == fill.span);
  for (const Update& update : fill.updates) {
    range = range->updated({&update, 1});
    if (!range) return release(fill);
  }
  ++counters_.mends;
  holdings_.add(std::move(range), {.id = fill.id,
                                   .place = hole->second.place,
                                   .wide = true,
                                   .refilled = true,
                                   .unread_refills = hole->second.unread_refills + 1,
                                   .since = now});
  holdings_.evict_to_fit(policy_);
}

void Fetcher::install(Instant now, Fetch& fetch, const wire::Fill& fill) {
  const bool revalidated = fill.unchanged && fetch.stale && fetch.bounds == fill.span;
  ++(revalidated ? counters_.revalidations : counters_.fills);
  counters_.fill_bytes += fill.packed.size();
  std::optional<Nodes> nodes = revalidated ? std::move(fetch.stale) : fill::unpack(fill.packed);
  const auto whole = nodes ? cache::Range::make(fill.span, std::move(*nodes)) : nullptr;
  if (!whole || fill.unchanged != revalidated) {
    for (size_t piece = 0; piece < fill::pieces_of(fill).size(); ++piece) holdings_.release(fill.id + piece);
    return;
  }

  if (!revalidated && whole->packed().size() > kRoomToGrow)
    packing_ =
        (packing_ + static_cast<double>(fill.packed.size()) / static_cast<double>(whole->packed().size())) /
        2;
  const bool overflowed = fill.span != fetch.bounds && !fetch.plan.wide && !fetch.stale;
  if (overflowed) policy_.on_overflow(fetch.place, fill.span);
  Holding holding{.place = overflowed ? policy_.place_of(fetch.miss.key) : fetch.place,
                  .wide = fetch.plan.wide || overflowed,
                  .refilled = fetch.stale.has_value(),
                  .unread_refills = fetch.unread_refills,
                  .since = now};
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

// Returns their bytes, or the window's size if it has cut them short.
size_t Fetcher::install_records(Instant now, SessionId session, const wire::Fill& fill,
                                const fill::Findings& findings) {
  counters_.fill_bytes += fill.findings.size();
  std::optional<Nodes> nodes = fill::unpack(findings.packed);
  if (!nodes || findings.records.size() != fill.records.size()) throw codec::Malformed("a fill's records");
  const auto all = cache::Range::make({}, *std::move(nodes));
  std::vector<Holding*> kept(fill.records.size());
  wire::RangeId id = fill.id + fill::pieces_of(fill).size();
  for (size_t at = 0; at < kept.size(); ++at) {
    const Key& record = fill.records[at];
    auto [origin, end] = findings.records[at];
    if (end.empty()) origin.head_bytes = 0;
    // A rule is to blame only if the program has read the record that it was followed from.
    if (const size_t source = size_t{origin.source} - fill::Origin::kFirstFound;
        source < at && kept[source] != nullptr) {
      kept[source]->named.push_back(origin);
    } else if (origin.source != fill::Origin::kAgent) {
      guide_.rules().charge(origin);
    }
    if (record.empty()) continue;
    if (guide_.lacks(record)) {
      ++counters_.records_followed;
      guide_.on_brought(session, origin.step, record);
      kept[at] = &holdings_.add(part_of(all, end.empty() ? Span::subtree(record) : Span{record.bytes, end}),
                                {.id = id,
                                 .place = policy_.place_of(record.bytes),
                                 .origin = origin,
                                 .since = now,
                                 .viewed = true});
    } else {
      holdings_.release(id);
    }
    ++id;
  }
  holdings_.evict_to_fit(policy_);
  const size_t bytes = all->packed().size() + kBytesPerRecord * kept.size();
  return findings.is_cut ? std::max(bytes, window_.size()) : bytes;
}

void Fetcher::release(const wire::Fill& fill) {
  for (const wire::RangeId id : fill::ranges_of(fill)) holdings_.release(id);
}

void Fetcher::on_recall(Instant now, Holdings::Iterator range, bool runs_guess) {
  Holdings::Entry& entry = range->second;
  if (entry.origin && !entry.was_read) {
    // It has held up a writer for nothing, as when several machines serve one queue.
    if (now < entry.since + kLongestLead) guide_.rules().charge(*entry.origin, kSpoiltRecordCost);
    return holdings_.forget(range);
  }
  const bool is_churning = now < entry.since + kShortestUsefulLease;
  if (!entry.wide || !entry.refilled || is_churning) policy_.on_loss(entry.place, entry.range->bytes());
  if (!entry.wide) return holdings_.forget(range);
  if (is_churning) entry.unread_refills += kRefillsPerShortLease;
  if (runs_guess && entry.refilled && now < entry.since + kShortestLeaseBesideRuns)
    entry.unread_refills = kMostUnreadRefills;
  const wire::RangeId id = entry.id;
  holdings_.make_stale(range);
  if (holdings_.follows()) return note_hole(range->first);
  entry.recalled = id;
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
  guide_.on_their_way().clear();
  window_ = {};
  holes_.clear();
  foretold_.clear();
  unreported_.clear();
  errands_.clear();
}

}  // namespace larch::agent

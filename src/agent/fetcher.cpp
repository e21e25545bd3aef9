#include "agent/fetcher.h"

#include <algorithm>

#include "base/overloaded.h"

namespace larch::agent {
namespace {

constexpr size_t kMaxFetches = 256;
constexpr size_t kMaxRefreshes = 64;
// The leader grants nothing until the write that caused the recall has applied. Each try waits twice as long.
constexpr Duration kRefreshDelay = 5ms;
constexpr int kRefreshTries = 5;

// The subtree of the key's global, with `depth` 0, or of its first subscript, with 1.
Span subtree_at(const Key& key, int depth) {
  size_t end = key.bytes.find('\0');
  if (depth > 0 && end + 1 < key.bytes.size()) end = key.bytes.find('\0', end + 1);
  return Span::subtree({key.bytes.substr(0, end + 1)});
}

FillPolicy::Plan plan_to_fetch_again(const Holdings::Entry& entry) {
  return {.wide = entry.wide, .free = true, .budget = static_cast<uint32_t>(2 * entry.range->bytes())};
}

}  // namespace

const Key& subject_of(const Read& read) {
  return std::visit(Overloaded{[](const Page& page) -> const Key& { return page.root; },
                               [](const auto& other) -> const Key& { return other.key; }},
                    read);
}

void Fetcher::on_miss(Instant now, Missed missed, wire::Reads& reads) {
  Fetch fetch{.miss = std::move(missed.miss), .place = missed.place};
  if (can_fetch(fetch.miss.position()) && choose_bounds(now, reads, missed.streak, fetch)) {
    start(std::move(fetch), reads);
  }
}

bool Fetcher::can_fetch(cache::Position position) const {
  const auto is_fetching = [&](const Fetch& other) { return position.within(other.bounds); };
  return fetches_.size() < kMaxFetches && std::none_of(fetches_.begin(), fetches_.end(), is_fetching);
}

bool Fetcher::choose_bounds(Instant now, const wire::Reads& reads, uint32_t streak, Fetch& fetch) {
  const cache::Position position = fetch.miss.position();
  if (const auto stale = holdings_.ranges().find(position); stale != holdings_.ranges().end()) {
    fetch.stale = stale->second.range;
    fetch.bounds = fetch.stale->span();
    fetch.plan = plan_to_fetch_again(stale->second);
    holdings_.forget(stale);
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
  const auto plan = policy_.plan(now, {reads.session.id, fetch.place, streak, position.within(fetch.subtree)},
                                 holdings_.has_room());
  if (!plan) return false;
  fetch.plan = *plan;
  fetch.plan.budget = static_cast<uint32_t>(std::min<size_t>(plan->budget, holdings_.largest_range()));
  fetch.bounds = plan->wide ? subtree_at(key, 0) : fetch.subtree;
  if (!position.within(fetch.bounds)) return false;  // It steps from one global to another.
  narrow(fetch);
  return true;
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
      if (passed > fetch.plan.budget / 4) avoid(at->second.range->span());
    }
  };
  const auto after = holdings_.ranges().after(fetch.miss.position());
  pass_small_neighbours(after, holdings_.ranges().end());
  pass_small_neighbours(std::reverse_iterator(after), std::reverse_iterator(holdings_.ranges().begin()));
}

void Fetcher::start(Fetch fetch, wire::Reads& reads) {
  fetch.exchange = {reads.route, reads.session.id, reads.tag};
  reads.fill = {fetch.bounds, fetch.miss.key, fetch.miss.reverse, fetch.plan.budget,
                fetch.stale ? wire::checksum_of(fetch.stale->nodes()) : 0};
  fetches_.push_back(std::move(fetch));
}

Holdings::Entry* Fetcher::on_answers(wire::Answers& answers) {
  std::optional<wire::Fill> fill = std::exchange(answers.fill, {});
  const Exchange exchange{answers.route, answers.session, answers.tag};
  const auto found = std::find_if(fetches_.begin(), fetches_.end(),
                                  [&](const Fetch& each) { return each.exchange == exchange; });
  if (found == fetches_.end()) {
    if (fill) holdings_.release(fill->id);
    return nullptr;
  }
  const Fetch fetch = std::move(*found);
  fetches_.erase(found);
  if (answers.status == Status::ok && (!fill || !fetch.miss.position().within(fill->span))) {
    ++counters_.fills_declined;
    policy_.on_useless_fill(fetch.place);
  }
  if (!fill) return nullptr;

  const wire::RangeId id = fill->id;
  std::erase_if(refreshes_, [&](const Refresh& refresh) { return refresh.span == fill->span; });
  install(fetch, std::move(*fill));
  const auto held = holdings_.find(id);
  return fetch.plan.copy_at_once && held != holdings_.ranges().end() ? &held->second : nullptr;
}

void Fetcher::install(const Fetch& fetch, wire::Fill&& fill) {
  std::shared_ptr<const cache::Range> range;
  if (!fill.unchanged && !fill.span.empty()) {
    ++counters_.fills;
    counters_.fill_bytes += fill.nodes.packed.size();
    range = cache::Range::make(std::move(fill.span), std::move(fill.nodes));
  } else if (fetch.stale && fetch.stale->span() == fill.span) {
    ++counters_.revalidations;
    range = fetch.stale;
  }
  if (!range) {
    holdings_.release(fill.id);
    return;
  }
  if (!fetch.subtree.empty()) {
    policy_.on_fill(fetch.place, fetch.plan, range->nodes().packed.size(), range->bytes_in(fetch.subtree));
  }
  holdings_.add(std::move(range), {.id = fill.id, .place = fetch.place, .wide = fetch.plan.wide});
}

void Fetcher::on_recall(Instant now, const Holdings::Entry& entry) {
  if (entry.wide && entry.paid && refreshes_.size() < kMaxRefreshes && policy_.is_calm(now, entry.place)) {
    refreshes_.push_back({entry.range->span(), entry.place, plan_to_fetch_again(entry), now + kRefreshDelay});
  }
}

std::optional<wire::Reads> Fetcher::next_refresh(Instant now, const wire::Credentials& session) {
  std::erase_if(refreshes_,
                [&](const Refresh& each) { return each.due <= now && each.tries == kRefreshTries; });
  for (Refresh& refresh : refreshes_) {
    if (refresh.due > now) continue;
    refresh.due = now + kRefreshDelay * (1 << ++refresh.tries);
    const std::string& begin = refresh.span.begin;
    if (!can_fetch({begin})) continue;
    wire::Reads reads{.session = session, .tag = ++last_tag_, .reads = {Get{Key::of(Key{begin}.name())}}};
    start({.bounds = refresh.span, .miss = {begin}, .place = refresh.place, .plan = refresh.plan}, reads);
    return reads;
  }
  return std::nullopt;
}

Instant Fetcher::refresh_due() const {
  Instant due = kNever;
  for (const Refresh& refresh : refreshes_) due = std::min(due, refresh.due);
  return due;
}

void Fetcher::clear() {
  fetches_.clear();
  refreshes_.clear();
}

}  // namespace larch::agent

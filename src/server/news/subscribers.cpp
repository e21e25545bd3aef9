#include "server/news/subscribers.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "fill/pieces.h"

namespace larch::server {

std::optional<Update> update_for(const state::Writes::Write& write) {
  if (!write.result) return std::nullopt;
  Key key{write.span.begin};
  if (write.kind == state::Writes::Kind::set) return Set{std::move(key), std::string(*write.result)};
  if (write.span == Span::node(key)) return Zkill{std::move(key)};
  if (key.bytes.ends_with('\0') && write.span == Span::subtree(key)) return Kill{std::move(key)};
  return std::nullopt;
}

Subscriber& Subscribers::add(wire::ConnectionId connection, wire::SubscriptionId name, RightsPtr rights) {
  auto& added = by_id_[++last_] = std::make_unique<Subscriber>(Subscriber{.connection = connection});
  added->id = last_;
  added->rights = std::move(rights);
  added->next.subscription = name;
  LARCH_CHECK(by_connection_.emplace(connection, added.get()).second);
  return *added;
}

void Subscribers::remove(Subscriber& subscriber) {
  LARCH_CHECK(!subscriber.is_over && by_connection_.erase(subscriber.connection) == 1);
  subscriber.is_over = true;
  left_.push_back(subscriber.id);
}

Subscriber* Subscribers::find(wire::ConnectionId connection) const {
  const auto found = by_connection_.find(connection);
  return found == by_connection_.end() ? nullptr : found->second;
}

Subscriber* Subscribers::find(SubscriberId id) const {
  const auto found = by_id_.find(id);
  return found == by_id_.end() || found->second->is_over ? nullptr : found->second.get();
}

std::vector<SubscriberId> Subscribers::all() const {
  std::vector<SubscriberId> ids;
  ids.reserve(size());
  for (const auto& [connection, subscriber] : by_connection_) ids.push_back(subscriber->id);
  std::ranges::sort(ids);
  return ids;
}

bool Subscribers::hold(Subscriber& subscriber, wire::RangeId id, Span span) {
  const auto range = subscriber.ranges.try_emplace(subscriber.ranges.end(), id);
  if (range->second) return false;
  if (RangeIndex::Entry* held = index_.find(span)) {
    range->second = static_cast<SharedRange*>(held)->shared_from_this();
  } else {
    (range->second = std::make_shared<SharedRange>())->span = std::move(span);
    index_.insert(*range->second);
  }
  range->second->holders.push_back({&subscriber, id});
  subscriber.last_range = std::max(subscriber.last_range, id);
  ++ranges_;
  return true;
}

void Subscribers::hold(Subscriber& subscriber, wire::Fill& fill) {
  for (const Key& record : fill.records) index_.expect(record);
  const size_t before = subscriber.ranges.size();
  const auto hold_next = [&](Span span) {
    LARCH_CHECK(hold(subscriber, subscriber.last_range + 1, std::move(span)));
  };
  fill.id = subscriber.last_range + 1;
  for (Span& piece : fill::pieces_of(fill)) hold_next(std::move(piece));
  for (const Key& record : fill.records) {
    if (!record.empty()) hold_next(Span::subtree(record));
  }
  // Nobody says which ranges are idle, so the oldest make room. In a full table each agent has its share.
  const size_t share = ranges_ > options_.max_ranges ? options_.max_ranges / size() : SIZE_MAX;
  const size_t most = std::max(std::min(share, options_.max_ranges_per_agent), before - before / 32);
  while (subscriber.ranges.size() > most && subscriber.ranges.begin()->first < fill.id) {
    ++counters_.ranges_retired;
    drop(subscriber, subscriber.ranges.begin()->first);
  }
}

void Subscribers::release(Subscriber& subscriber, wire::RangeId id) {
  const auto found = subscriber.ranges.find(id);
  if (found == subscriber.ranges.end()) return;
  LARCH_CHECK(ranges_ > 0);
  auto& holders = found->second->holders;
  const auto holder = std::ranges::find(holders, SharedRange::Holder{&subscriber, id});
  LARCH_CHECK(holder != holders.end() && found->second.use_count() == std::ssize(holders));
  *holder = holders.back();
  holders.pop_back();
  if (holders.empty()) index_.erase(*found->second);
  subscriber.ranges.erase(found);
  --ranges_;
}

void Subscribers::drop(Subscriber& subscriber, wire::RangeId id) {
  release(subscriber, id);
  if (planted(Bug::drop_range_untold)) return;
  subscriber.next.dropped.push_back(id);
  count(subscriber, sizeof id);
}

// An agent that is behind loses what is being written, so that its queue can't grow.
size_t Subscribers::room_of(const Subscriber& subscriber) const {
  if (subscriber.next_bytes > 0) return subscriber.room;
  if (transport_.is_congested(subscriber.connection)) return 0;
  return options_.max_news_backlog -
         std::min(transport_.backlog(subscriber.connection), options_.max_news_backlog);
}

void Subscribers::count(Subscriber& subscriber, size_t bytes) {
  subscriber.room = room_of(subscriber);
  const size_t before = std::exchange(subscriber.next_bytes, subscriber.next_bytes + bytes);
  if (before < options_.news_batch && subscriber.next_bytes >= options_.news_batch)
    full_.push_back(subscriber.id);
  if (!std::exchange(subscriber.is_in_line, true)) with_news_.push_back(subscriber.id);
}

Subscriber* Subscribers::take_next_with_news() {
  while (!with_news_.empty()) {
    Subscriber* subscriber = find(with_news_.front());
    with_news_.pop_front();
    if (subscriber == nullptr) continue;
    LARCH_CHECK(std::exchange(subscriber->is_in_line, false));
    if (subscriber->next_bytes > 0) return subscriber;
  }
  return nullptr;
}

void Subscribers::on_logged(LogPoint place, const std::vector<Span>& writes) {
  if (ranges_ == 0 || writes.empty() || planted(Bug::news_passes_logged_write)) return;
  index_.for_overlapping(writes, [&](const RangeIndex::Entry& entry) {
    for (const auto& [subscriber, range] : static_cast<const SharedRange&>(entry).holders) {
      LARCH_CHECK(subscriber->last_touch <= place);
      if (std::exchange(subscriber->last_touch, place) != place) subscriber->touches.push_back(place);
    }
    return true;
  });
}

void Subscribers::deliver(const BackIssues::Batch& batch, bool is_back_issue) {
  if (ranges_ > 0) batch.writes.for_each([&](const auto& write) { deliver(write, is_back_issue); });
  if (batch.ended.empty() || planted(Bug::news_without_expiry)) return;
  for (const SubscriberId id : all()) {
    Subscriber& subscriber = *find(id);
    if (subscriber.is_resuming != is_back_issue || (is_back_issue && batch.place < subscriber.told)) continue;
    subscriber.next.ended.insert(subscriber.next.ended.end(), batch.ended.begin(), batch.ended.end());
    count(subscriber, batch.ended.size() * sizeof(SessionId));
  }
}

void Subscribers::deliver(const state::Writes::Write& write, bool is_back_issue) {
  sought_.front() = write.span;
  found_.clear();
  index_.for_overlapping(sought_, [this](const RangeIndex::Entry& entry) {
    found_.push_back(&static_cast<const SharedRange&>(entry));
    return true;
  });
  if (found_.empty()) return;
  ++writes_;
  encoded_.clear();
  if (const std::optional<Update> update = update_for(write)) codec::Encoder(encoded_).put(*update);
  const size_t bytes = write.span.begin.size() + write.result.value_or("").size() + sizeof(Update);
  std::vector<SharedRange::Holder> losers;
  for (const SharedRange* range : found_) {
    LARCH_CHECK(!range->holders.empty());
    for (const SharedRange::Holder& holder : range->holders) {
      Subscriber& subscriber = *holder.subscriber;
      if (subscriber.is_over || subscriber.is_resuming != is_back_issue || subscriber.last_write == writes_)
        continue;
      if (is_back_issue && write.author.place <= subscriber.told) continue;
      LARCH_CHECK(write.author.place > subscriber.told || planted(Bug::news_passes_logged_write) ||
                  planted(Bug::fill_passes_logged_write));
      if (encoded_.empty() || subscriber.next_bytes >= room_of(subscriber)) {
        losers.push_back(holder);
        continue;
      }
      subscriber.last_write = writes_;
      subscriber.next.updates.add_encoded(encoded_);
      ++counters_.news_updates;
      count(subscriber, bytes);
    }
  }
  for (const auto& [subscriber, range] : losers) {
    if (!subscriber->ranges.contains(range)) continue;
    ++counters_.news_drops;
    drop(*subscriber, range);
  }
}

bool Subscribers::tidy() {
  for (size_t budget = options_.ranges_recalled_at_once; !left_.empty(); left_.pop_back()) {
    Subscriber& subscriber = *by_id_.at(left_.back());
    for (; !subscriber.ranges.empty(); --budget) {
      if (budget == 0) return true;
      release(subscriber, subscriber.ranges.rbegin()->first);
    }
    by_id_.erase(left_.back());
  }
  return false;
}

void Subscribers::check(Invariants& rules) const {
  size_t held = 0;
  for (const auto& [id, subscriber] : by_id_) {
    held += subscriber->ranges.size();
    rules.require(subscriber->is_over || find(subscriber->connection) == subscriber.get(),
                  "a connection has one subscription");
    rules.require(subscriber->ranges.empty() || subscriber->ranges.rbegin()->first <= subscriber->last_range,
                  "no range's id is given twice");
  }
  rules.require(held == ranges_, "the subscribers' ranges are counted");
  rules.require(by_id_.size() == size() + left_.size(), "a subscriber that has left is freed");
}

}  // namespace larch::server

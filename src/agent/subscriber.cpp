// Why a client that keeps to its floor sees a linearizable history:
// - Only news changes the cache, and all of one message does so in one event. Its copies are revoked before
//   the table shows the new position, and patched ranges are given out only after that.
// - A request for a fresh position is counted in the table before it leaves. So a later one than the client
//   saw there has left after the client's input.
// - Without a server the cache only gets older, and the floors keep clients off it.
#include "agent/subscriber.h"

#include <algorithm>

#include "base/check.h"
#include "base/log.h"
#include "base/planted.h"

namespace larch::agent {
namespace {

// More would hardly shorten a wait, and a crowd of clients would cost the server a message each.
constexpr size_t kMostWishes = 8;
// Without news for this long, though the leader is in reach, leases serve clients better.
constexpr Duration kPatience = 500ms;
constexpr Duration kLongPatience = 3s;  // With a server that has sent some, and may await a slow commit.
// A client's own clock stops it before its session ends, so these are only a second guard.
constexpr size_t kMostEnded = 16384;

}  // namespace

Subscriber::Subscriber(Uplink& uplink, Cache& cache, cache::LeaseTable table, Counters& counters,
                       uint64_t seed)
    : uplink_(uplink), cache_(cache), table_(std::move(table)), counters_(counters), random_(seed) {}

// All clients share the wishes, so one that could never be met would stop them all. A fresh position lies
// beyond any floor that a client can rightly have.
wire::Floor Subscriber::within_reason(wire::Floor floor) const {
  if (floor.point > std::max(position_, highest_floor_)) return {asked_ + 1};
  return {std::min(floor.fresh, asked_ + 1), floor.point};
}

bool Subscriber::has_reached(const wire::Floor& floor) const {
  return answered_ >= floor.fresh && position_ >= floor.point;
}

bool Subscriber::reach(const wire::Floor& floor) {
  if (has_reached(floor)) return true;
  const wire::Floor wish = within_reason(floor);
  wanted_ = {std::max(wanted_.fresh, wish.fresh), std::max(wanted_.point, wish.point)};
  return planted(Bug::serve_below_floor);
}

void Subscriber::park(wire::Reads reads) {
  reads.floor = within_reason(reads.floor.value());
  LARCH_CHECK(follows_ && reads.floor->fresh <= std::max(wanted_.fresh, asked_));
  ++counters_.waits_for_news;
  parked_.push_back(std::move(reads));
}

void Subscriber::park(wire::Reads reads, const cache::Miss& miss) {
  LARCH_CHECK(is_open() && reads.floor && cache_.awaits_record(miss));
  behind_fetches_.emplace_back(std::move(reads), miss);
}

void Subscriber::on_fetches_ended() {
  for (auto& [reads, miss] : std::exchange(behind_fetches_, {})) {
    if (cache_.awaits_record(miss)) {
      behind_fetches_.emplace_back(std::move(reads), std::move(miss));
    } else {
      returned_.push_back(std::move(reads));
    }
  }
}

void Subscriber::unpark() {
  for (wire::Reads& reads : std::exchange(parked_, {}))
    (follows_ && !has_reached(reads.floor.value()) ? parked_ : returned_).push_back(std::move(reads));
}

void Subscriber::send(wire::Reads reads) {
  LARCH_CHECK(is_open() && (reads.route || reads.fill));
  LARCH_CHECK(reads.floor || !reads.route);
  const wire::Floor floor = within_reason(std::exchange(reads.floor, {}).value_or(wire::Floor{}));
  if (reads.route) {
    wire::Reads& kept = reading_[{reads.route, reads.session.id}] = reads;
    kept.fill.reset();
  }
  reads.subscription = id_;
  reads.at_least = std::max(floor.point, position_);
  reads.is_fresh = floor.fresh > answered_;
  uplink_.send_on(connection_, std::move(reads));
  send_releases();
}

bool Subscriber::on_answers(Instant now, wire::Answers& answers) {
  if (!is_open() || answers.subscription != id_) return false;
  on_floor(answers.floor);
  owed_since_ = kNever;
  if (has_news_ && wishes_.empty()) give_up_at_ = kNever;
  // A fill of another position would be patched twice, or miss a write.
  LARCH_CHECK(!answers.fill || (has_news_ && answers.fill->logged == position_));
  cache_.on_answers(now, answers);
  on_fetches_ended();
  const auto asked = reading_.find({answers.route, answers.session});
  if (asked == reading_.end() || asked->second.tag != answers.tag) return false;
  if (answers.status == Status::unavailable) returned_.push_back(std::move(asked->second));
  reading_.erase(asked);
  answers.subscription = {};
  answers.is_unleased = true;
  return answers.status != Status::unavailable;
}

void Subscriber::on_news(Instant now, const wire::News& news) {
  if (!is_open() || news.subscription != id_) return;
  const bool was_open = std::exchange(has_news_, true);
  LARCH_CHECK(news.is_first != was_open);
  LARCH_CHECK(news.answers <= last_wish_);
  if (std::exchange(history_, news.history) == news.history) {
    LARCH_CHECK(news.position >= position_);
  } else if (position_) {
    LARCH_CHECK(news.is_first && (news.drops_all || !cache_.holds_any()));
    highest_floor_ = wanted_.point = {};
    std::ranges::move(std::exchange(parked_, {}), std::back_inserter(returned_));
  }
  ++counters_.news;
  counters_.news_updates += news.updates.size();
  if (news.is_first && !news.drops_all && cache_.holds_any()) ++counters_.resumptions;
  note_ended(news.ended);
  cache_.on_news(now, news);

  position_ = news.position;
  const bool was_asked_for = !wishes_.empty() && wishes_.front().tag <= news.answers;
  for (; !wishes_.empty() && wishes_.front().tag <= news.answers; wishes_.pop_front())
    answered_ = planted(Bug::share_earlier_wish) ? asked_ : std::max(answered_, wishes_.front().fresh);
  LARCH_CHECK(answered_ <= asked_);
  follows_ = position_ && (follows_ || was_asked_for || news.is_first || wishes_.empty());
  counters_.following = follows_ ? 1 : 0;
  if (follows_) table_.set_position(position_);
  table_.set_answered(answered_);
  unpark();

  if (was_asked_for || news.is_first) give_up_at_ = owed_since_ = kNever;
  if (news.try_next) uplink_.news_source().on_advice(news.try_next);
  if (!was_asked_for) send_releases();
  if (!news.is_first) backoff_.reset();
}

void Subscriber::note_ended(const std::vector<SessionId>& sessions) {
  for (const SessionId session : sessions) {
    if (ended_.insert(session).second) ended_in_order_.push_back(session);
  }
  for (; ended_in_order_.size() > kMostEnded; ended_in_order_.pop_front())
    ended_.erase(ended_in_order_.front());
  LARCH_CHECK(ended_.size() == ended_in_order_.size());
}

void Subscriber::on_unsubscribed(Instant now, const wire::Unsubscribed& end) {
  if (!is_open() || end.id != id_) return;
  uplink_.news_source().shun(now, connection_);
  close();
  subscribe_at_ = now + backoff_.next(random_);
}

// Clients will send their reads again.
void Subscriber::on_detached() {
  reading_.clear();
  parked_.clear();
  behind_fetches_.clear();
  returned_.clear();
  highest_floor_ = {};
  give_up_at_ = kNever;
}

Instant Subscriber::poll(Instant now) {
  if (!is_wanted_) return kNever;
  if (is_open() && now >= uplink_.end_of_patience(connection_, owed_since_))
    uplink_.news_source().shun(now, connection_);
  const wire::ConnectionId source = uplink_.source_of_news(now, connection_);
  if (is_open() && source != connection_) {
    uplink_.send_on(connection_, wire::Unsubscribed{id_});
    close();
  }
  if (!is_open() && source && now >= subscribe_at_) subscribe(source);
  if (is_open() && wishes_.size() < kMostWishes) send_wish();
  for (wire::Reads& errand : cache_.take_errands(now)) {
    if (is_open()) send(std::move(errand));
  }
  const bool is_owed = is_open() && (!has_news_ || !wishes_.empty() || is_awaited());
  owed_since_ = is_owed ? std::min(owed_since_, now) : kNever;

  if (follows_ && (is_owed || !has_news_) && uplink_.attached())
    give_up_at_ =
        std::min(give_up_at_, now + (has_news_ ? kLongPatience : kPatience) + 2 * uplink_.round_trip());
  if (now >= give_up_at_) stop_following();
  return std::min({give_up_at_, !is_open() && source ? subscribe_at_ : kNever,
                   uplink_.end_of_patience(connection_, owed_since_)});
}

void Subscriber::subscribe(wire::ConnectionId connection) {
  LARCH_CHECK(wishes_.empty() && reading_.empty() && !has_news_);
  connection_ = connection;
  wire::Subscribe start{++id_, position_, history_, cache_.held_ranges()};
  LARCH_CHECK(start.ranges.size() <= wire::kMaxResumedRanges && (position_ || start.ranges.empty()));
  for (const wire::HeldRange& range : start.ranges) start.last_range = std::max(start.last_range, range.id);
  cache_.take_released();
  ++counters_.subscriptions;
  uplink_.send_on(connection_, std::move(start));
}

void Subscriber::close() {
  connection_ = {};
  has_news_ = false;
  owed_since_ = kNever;
  cache_.forget_fetches();
  return_reads();
  // A wish that has been lost is made up for by a later one.
  if (answered_ < asked_) wanted_.fresh = asked_ + 1;
  wishes_.clear();
  point_wished_ = {};
}

// The ranges stay, since a server may yet bring them up to date.
void Subscriber::stop_following() {
  log::warning("no server sends news, so reads take leases for now");
  give_up_at_ = kNever;
  follows_ = false;
  counters_.following = 0;
  cache_.revoke_all_copies();
  table_.set_position({});
  unpark();
  return_reads();
  LARCH_CHECK(!is_awaited());
}

void Subscriber::return_reads() {
  for (auto& [reads, miss] : std::exchange(behind_fetches_, {})) returned_.push_back(std::move(reads));
  for (auto& [reader, reads] : std::exchange(reading_, {})) returned_.push_back(std::move(reads));
}

// Once in a turn of the event loop, so that all who have asked in it share the message.
void Subscriber::send_wish() {
  const bool is_fresh = wanted_.fresh > asked_;
  if (!is_fresh && wanted_.point <= std::max(position_, point_wished_)) return;
  if (is_fresh) {
    table_.set_asked(++asked_);
    ++counters_.fresh_requests;
  }
  LARCH_CHECK(wanted_.fresh <= asked_);
  point_wished_ = wanted_.point;
  wishes_.push_back({++last_wish_, is_fresh ? asked_ : 0});
  uplink_.send_on(connection_, wire::WantNews{id_, last_wish_, is_fresh, wanted_.point});
  send_releases();
}

void Subscriber::send_releases() {
  wire::Release release{cache_.take_released(), id_};
  if (!release.ranges.empty()) uplink_.send_on(connection_, std::move(release));
}

std::string_view Subscriber::leftover() const {
  if (!parked_.empty() || !behind_fetches_.empty()) return "a wait for news";
  return reading_.empty() && returned_.empty() ? cache_.leftover() : "a read without a lease";
}

}  // namespace larch::agent

#include "server/news/publisher.h"

#include <algorithm>

#include "base/check.h"
#include "base/overloaded.h"
#include "base/planted.h"
#include "server/reads/itineraries.h"
#include "server/rights/reading.h"

namespace larch::server {
namespace {

constexpr size_t kMostWishes = 256;  // Of one subscriber. Any more join the last.
// So that an idle agent's position stays among the back issues, and it can tell that its server lives.
constexpr Duration kRefreshPeriod = 1s;
constexpr double kStrainToPush = 0.5;
constexpr int kSlowerPushes = 10;
constexpr int kPushesAtOnce = 32;
constexpr uint64_t kLastRangeId = uint64_t{1} << 62;

// Only the leader gives turns, and a server that has restarted lacks the views from before.
bool needs_leader(const Read& read) {
  const auto* page = std::get_if<Page>(&read);
  return !is_plain(read) || (page != nullptr && page->view);
}

}  // namespace

Publisher::Publisher(const Parts& parts, const Resumed& resumed)
    : parts_(parts), back_issues_(0, {}, {}), itineraries_(std::make_shared<Itineraries>()) {
  on_resumed(resumed);
}

void Publisher::on_resumed(const Resumed& resumed) {
  if (!planted(Bug::news_across_rebuild)) dismiss_all();
  index_ = resumed.position.index;
  last_write_ = place_ = resumed.place;
  history_ = history_of(resumed.position, *resumed.standing);
  back_issues_ = {parts_.options.back_issue_bytes, index_, place_};
}

bool Publisher::is_for(const wire::Message& message) {
  return std::visit(Overloaded{[](const wire::Reads& reads) { return bool{reads.subscription}; },
                               [](const wire::Release& release) { return bool{release.subscription}; },
                               [](const wire::Subscribe& /*start*/) { return true; },
                               [](const wire::Unsubscribed& /*end*/) { return true; },
                               [](const wire::WantNews& /*wish*/) { return true; },
                               [](const auto& /*other*/) { return false; }},
                    message);
}

void Publisher::from_agent(Instant now, wire::ConnectionId connection, const RightsPtr& rights,
                           wire::Message&& message) {
  const auto named = [&](wire::SubscriptionId name) {
    Subscriber* subscriber = subscribers_.find(connection);
    return subscriber != nullptr && subscriber->next.subscription == name ? subscriber : nullptr;
  };
  has_moved_ = true;
  std::visit(
      Overloaded{
          [&](wire::Subscribe& subscribe) { on_subscribe(connection, rights, std::move(subscribe)); },
          [&](wire::Reads& reads) { on_reads(now, connection, named(reads.subscription), std::move(reads)); },
          [&](wire::WantNews& wish) {
            if (Subscriber* subscriber = named(wish.subscription)) on_wish(now, *subscriber, wish);
          },
          [&](wire::Release& release) {
            Subscriber* subscriber = named(release.subscription);
            if (subscriber == nullptr) return;
            for (const wire::RangeId range : release.ranges) subscribers_.release(*subscriber, range);
            if (const auto start = starting_.find(subscriber->id); start != starting_.end()) {
              std::ranges::sort(release.ranges);
              std::erase_if(start->second.subscribe.ranges, [&](const wire::HeldRange& range) {
                return std::ranges::binary_search(release.ranges, range.id);
              });
            }
          },
          [&](wire::Unsubscribed& left) {
            if (Subscriber* subscriber = named(left.id)) end(*subscriber);
          },
          [](auto& /*not for it*/) {}},
      message);
}

void Publisher::on_subscribe(wire::ConnectionId connection, const RightsPtr& rights,
                             wire::Subscribe&& subscribe) {
  const auto is_sound = [&](const wire::HeldRange& range) {
    return range.span.is_sound() && range.id.value < kLastRangeId;
  };
  if (!subscribe.id || subscribe.ranges.size() > wire::kMaxResumedRanges ||
      subscribe.last_range.value >= kLastRangeId || !std::ranges::all_of(subscribe.ranges, is_sound))
    throw codec::Malformed("a subscription's ranges");
  if (Subscriber* earlier = subscribers_.find(connection)) end(*earlier);
  const Subscriber& subscriber = subscribers_.add(connection, subscribe.id, rights);
  starting_.emplace(subscriber.id, Start{std::move(subscribe), horizons_.ask()});
}

void Publisher::on_close(wire::ConnectionId connection) {
  horizons_.on_close(connection);
  if (Subscriber* subscriber = subscribers_.find(connection)) end(*subscriber);
}

void Publisher::end(Subscriber& subscriber) {
  starting_.erase(subscriber.id);
  wishes_.erase(subscriber.id);
  subscribers_.remove(subscriber);
  has_moved_ = true;
}

void Publisher::dismiss_all() {
  for (const SubscriberId id : subscribers_.all()) {
    Subscriber& subscriber = *subscribers_.find(id);
    parts_.transport.send(subscriber.connection, wire::Unsubscribed{subscriber.next.subscription});
    end(subscriber);
  }
}

void Publisher::on_applied(Applied& applied) {
  LARCH_CHECK(applied.index > index_ && applied.place >= place_);
  state::Outcome& outcome = applied.outcome;
  BackIssues::Batch batch{applied.index, applied.place, std::move(outcome.writes), outcome.doomed};
  // One that was closed reads no more, and there may be thousands of those a second.
  if (std::exchange(expiries_, outcome.counts.expiries) != expiries_)
    batch.ended.insert(batch.ended.end(), outcome.ended.begin(), outcome.ended.end());
  subscribers_.deliver(batch, false);
  index_ = applied.index;
  place_ = applied.place;
  last_write_ = std::max({last_write_, batch.writes.last_place(), LogPoint{place_.term}});
  history_ = applied.history;
  back_issues_.add(std::move(batch));
  has_moved_ = true;
}

const WriteHistory* Publisher::lead() const {
  return history_of_lead_ != nullptr && history_of_lead_->horizon().term == place_.term ? history_of_lead_
                                                                                        : nullptr;
}

// A server that is cut off must not go on answering, since the agent's rights may have changed.
Publisher::Need Publisher::need_of(Instant now, bool is_fresh, LogPoint floor, LogPoint reached) {
  if (is_fresh || !(horizons_.is_in_touch(now) || planted(Bug::serve_out_of_touch))) return {horizons_.ask()};
  // The question makes the leader tell of its commits, and ends the wait for a floor of another history.
  return {floor <= reached ? wire::WishId{} : horizons_.ask(), floor};
}

std::optional<LogPoint> Publisher::met_by(const Need& need, LogPoint reached) const {
  if (need.floor && *need.floor <= reached) return need.floor;
  LARCH_CHECK(bool{need.question});
  const std::optional<LogPoint> horizon = horizons_.answer_to(need.question);
  return horizon && *horizon <= reached ? horizon : std::nullopt;
}

// On the leader it runs ahead of the store, as far as no logged write touches the ranges.
LogPoint Publisher::position_of(Subscriber& subscriber) const {
  std::deque<LogPoint>& touches = subscriber.touches;
  while (!touches.empty() && touches.front() <= place_) touches.pop_front();
  const LogPoint reached = std::max(subscriber.told, place_);
  if (lead() == nullptr || place_ < subscriber.unsure_until || lead()->may_end_sessions()) return reached;
  if (touches.empty()) return std::max(reached, lead()->horizon());
  LARCH_CHECK(touches.front().term == place_.term && touches.front() > subscriber.told);
  return std::max(reached, LogPoint{place_.term, touches.front().input - 1});
}

void Publisher::send_news(Subscriber& subscriber) {
  LARCH_CHECK(!subscriber.is_resuming && !subscriber.is_over && place_);
  wire::News news =
      std::exchange(subscriber.next, {subscriber.next.subscription, {}, subscriber.next.answers});
  news.position = subscriber.told = position_of(subscriber);
  news.history = history_;
  subscriber.next_bytes = 0;
  ++parts_.counters.news;
  parts_.transport.give(subscriber.connection, std::move(news));
}

void Publisher::on_wish(Instant now, Subscriber& subscriber, const wire::WantNews& wish) {
  std::deque<Wish>& wishes = wishes_[subscriber.id];
  const bool joins = wishes.size() == kMostWishes;
  const wire::WishId tag = joins ? std::max(wish.tag, wishes.back().tag) : wish.tag;
  if (joins) wishes.pop_back();
  wishes.push_back({tag, need_of(now, wish.is_fresh || joins, wish.floor, place_)});
}

void Publisher::precede(wire::ConnectionId connection, LogPoint floor) {
  Subscriber* subscriber = subscribers_.find(connection);
  if (subscriber == nullptr || floor <= subscriber->told || starting_.contains(subscriber->id)) return;
  if (position_of(*subscriber) >= floor) return send_news(*subscriber);
  std::deque<Wish>& wishes = wishes_[subscriber->id];
  if (wishes.size() < kMostWishes) wishes.push_back({{}, {horizons_.ask(), floor}});
}

void Publisher::grant_wishes() {
  for (auto at = wishes_.begin(); at != wishes_.end();
       at = at->second.empty() ? wishes_.erase(at) : std::next(at)) {
    auto& [id, wishes] = *at;
    if (starting_.contains(id)) continue;
    Subscriber& subscriber = *subscribers_.find(id);
    const LogPoint position = position_of(subscriber);
    const size_t before = wishes.size();
    for (; !wishes.empty() && met_by(wishes.front().need, position); wishes.pop_front())
      subscriber.next.answers = std::max(subscriber.next.answers, wishes.front().tag);
    if (wishes.size() < before) send_news(subscriber);
  }
}

// Each begins fresh, so that no agent goes back, whatever it had before. Those that begin together share one
// pass over the back issues. True if more could begin now.
bool Publisher::start_subscriptions() {
  std::vector<Subscriber*> started;
  LogPoint earliest = place_;
  size_t ranges = 0;
  auto at = starting_.begin();
  while (at != starting_.end() && ranges < wire::kMaxResumedRanges) {
    wire::Subscribe& subscribe = at->second.subscribe;
    const bool is_of_our_history = subscribe.history == history_ || planted(Bug::resume_other_history);
    if (!met_by({at->second.question}, place_) || (is_of_our_history && subscribe.since > place_)) {
      ++at;
      continue;
    }
    Subscriber& subscriber = *started.emplace_back(subscribers_.find(at->first));
    subscriber.is_resuming = subscriber.next.is_first = true;
    subscriber.last_range = subscribe.last_range;
    subscriber.next.drops_all = !is_of_our_history || !back_issues_.has_all_after(subscribe.since);
    subscriber.told =
        subscriber.next.drops_all || planted(Bug::resume_from_own_position) ? place_ : subscribe.since;
    earliest = std::min(earliest, subscriber.told);
    if (subscriber.next.drops_all) subscribe.ranges.clear();
    for (wire::HeldRange& range : subscribe.ranges) {
      const bool may_read = is_readable(subscriber.rights, range.span) || planted(Bug::resume_past_rights);
      if (!may_read || !subscribers_.hold(subscriber, range.id, std::move(range.span)))
        subscribers_.drop(subscriber, range.id);
    }
    ranges += subscribe.ranges.size();
    if (history_of_lead_ != nullptr) subscriber.unsure_until = history_of_lead_->horizon();
    ++parts_.counters.subscriptions;
    parts_.counters.ranges_resumed += subscriber.ranges.size();
    at = starting_.erase(at);
  }
  if (started.empty()) return false;
  back_issues_.for_each_from(earliest, [this](const auto& batch) { subscribers_.deliver(batch, true); });
  for (Subscriber* subscriber : started) {
    subscriber->is_resuming = false;
    send_news(*subscriber);
  }
  return at != starting_.end();
}

void Publisher::on_reads(Instant now, wire::ConnectionId connection, Subscriber* subscriber,
                         wire::Reads&& reads) {
  const Options& options = parts_.options;
  if (subscriber == nullptr || std::ranges::any_of(reads.reads, needs_leader) ||
      waiting_.size() >= options.max_reads || reading_bytes_ >= options.max_read_bytes ||
      parts_.transport.backlog(connection) > options.max_read_backlog)
    return refuse(connection, reads);
  const size_t bytes = weight_of(reads);
  reading_bytes_ += bytes;
  // The leader can tell which logged writes matter, but only under its lease.
  const Need need = need_of(now, reads.is_fresh || history_of_lead_ != nullptr,
                            std::max(reads.at_least, subscriber->told), place_);
  waiting_.push_back({.subscriber = subscriber->id,
                      .need = need,
                      .job = make_job({.bytes = bytes,
                                       .most_bytes = options.large_answer,
                                       .reads = std::move(reads),
                                       .itineraries = itineraries_})});
}

void Publisher::refuse(wire::ConnectionId connection, const wire::Reads& reads) {
  ++parts_.counters.news_reads_declined;
  wire::Answers answers{reads.route, reads.session.id, reads.tag, Status::unavailable};
  answers.subscription = reads.subscription;
  parts_.transport.give(connection, std::move(answers));
}

bool Publisher::may_start(Reading& reading, const Subscriber& subscriber) {
  if (starting_.contains(subscriber.id)) return false;
  const wire::Reads& reads = reading.job->reads;
  std::optional<LogPoint> met = met_by(reading.need, place_);
  if (!met && lead() != nullptr && !reading.meets_logged_write) {
    met = horizons_.answer_to(reading.need.question);
    reading.meets_logged_write = met && lead()->could_change(reads.reads);
    if (reading.meets_logged_write) ++parts_.counters.reads_behind_receipts;
  }
  if (!met || (*met > place_ && reading.meets_logged_write)) return false;
  reading.floor = reads.is_fresh ? *met : std::min(*met, reads.at_least);
  return true;
}

void Publisher::start_reads() {
  std::vector<ReadJobPtr> jobs;
  for (size_t left = waiting_.size();
       left > 0 && running_.size() + finished_.size() < parts_.options.max_running_reads; --left) {
    Reading reading = std::move(waiting_.front());
    waiting_.pop_front();
    const Subscriber* subscriber = subscribers_.find(reading.subscriber);
    if (subscriber == nullptr) {
      reading_bytes_ -= reading.job->bytes;
    } else if (may_start(reading, *subscriber)) {
      reading.began_at = place_;
      parts_.counters.reads += reading.job->reads.reads.size();
      jobs.emplace_back(std::move(reading.job))->of_publisher = ++last_job_;
      running_.emplace(last_job_, std::move(reading));
    } else {
      waiting_.push_back(std::move(reading));
    }
  }
  if (!jobs.empty()) parts_.host.read(std::move(jobs));
}

void Publisher::on_read(ReadJobPtr job) {
  auto running = running_.extract(job->of_publisher);
  LARCH_CHECK(!running.empty());
  finished_.emplace_back(std::move(running.mapped())).job = std::move(job);
  has_moved_ = true;
}

// The store runs ahead of this thread, and a deposed leader's subscribers may be ahead of both.
void Publisher::finish_reads() {
  std::erase_if(finished_, [this](const Reading& reading) {
    if (Subscriber* subscriber = subscribers_.find(reading.subscriber)) {
      if (reading.job->newest_seen > index_ && !planted(Bug::fill_ahead_of_news)) return false;
      if (subscriber->told > place_ && lead() == nullptr) return false;
      if (window_ != nullptr && window_->is_full()) return false;
      answer(*subscriber, reading);
    }
    LARCH_CHECK(reading_bytes_ >= reading.job->bytes);
    reading_bytes_ -= reading.job->bytes;
    return true;
  });
}

void Publisher::answer(Subscriber& subscriber, const Reading& reading) {
  ReadJob& job = *reading.job;
  const wire::ConnectionId connection = subscriber.connection;
  // The leader has the last word on sessions, and gives slow reads and large answers their turns.
  if (!parts_.sessions.admits(job.reads.session) || job.met_purge ||
      job.answer_bytes > parts_.options.large_answer ||
      parts_.transport.backlog(connection) > parts_.options.max_answer_backlog)
    return refuse(connection, job.reads);
  wire::Answers& answers = job.answers;
  answers.subscription = job.reads.subscription;
  answers.as_of = reading.began_at;
  answers.floor = std::max(reading.floor, last_write_);
  send_news(subscriber);
  if (answers.fill && !parts_.transport.is_congested(connection) && trim(*answers.fill, reading.began_at)) {
    answers.fill->logged = subscriber.told;
    subscribers_.hold(subscriber, *answers.fill);
    ++parts_.counters.fills;
    parts_.counters.fill_bytes += answers.fill->packed.size() + answers.fill->findings.size();
  } else if (answers.fill) {
    answers.fill.reset();
    ++parts_.counters.fills_declined;
  }
  ++parts_.counters.news_answers;
  if (window_ != nullptr) window_->add(codec::size_of(answers));
  parts_.transport.give(connection, std::move(answers));
}

// Leaves out what was written while it was read, and what the subscriber's position may yet pass.
bool Publisher::trim(wire::Fill& fill, LogPoint read_at) const {
  LARCH_CHECK(read_at && read_at <= place_);
  LatestWrites& writes = parts_.writes;
  if (planted(Bug::fill_passes_applied_write)) read_at = place_;
  const InputNumber until =
      planted(Bug::fill_passes_logged_write) ? writes.date_of(place_) : WriteWindow::kEnd;
  return trim_to_lease(fill, [&](const Span& span) { return writes.writes_over(span, read_at, until); });
}

// A run reads early, from whatever its agent has, and is rewound if that was old. So news that nobody has
// asked for is worth a packet, while this server has the time.
Instant Publisher::push_news(Instant now) {
  for (const SubscriberId id : subscribers_.take_full()) {
    Subscriber* subscriber = subscribers_.find(id);
    if (subscriber != nullptr && subscriber->next_bytes > 0 && !starting_.contains(id))
      send_news(*subscriber);
  }
  if (!subscribers_.may_have_news()) return kNever;
  const bool has_time = parts_.transport.strain() < kStrainToPush && parts_.options.packet_budget == 0;
  const Duration gap = parts_.options.gap_of_pushes * (has_time ? 1 : kSlowerPushes);
  pushes_paid_until_ = std::max(pushes_paid_until_, now - kPushesAtOnce * gap);
  for (; pushes_paid_until_ <= now; pushes_paid_until_ += gap) {
    Subscriber* subscriber = subscribers_.take_next_with_news();
    if (subscriber == nullptr) return kNever;
    if (starting_.contains(subscriber->id)) continue;
    ++parts_.counters.news_pushed;
    send_news(*subscriber);
  }
  return pushes_paid_until_ + kPushesAtOnce * gap / 4;
}

// One at a time, so that a thousand agents don't all get theirs at once.
Instant Publisher::refresh_idle(Instant now) {
  if (subscribers_.size() == 0) return kNever;
  if (now < next_refresh_) return next_refresh_;
  if (to_refresh_.empty()) to_refresh_ = subscribers_.all();
  if (Subscriber* subscriber = subscribers_.find(to_refresh_.back())) {
    const bool is_idle = std::exchange(subscriber->refreshed, subscriber->told) == subscriber->told;
    if (is_idle && !starting_.contains(subscriber->id) && position_of(*subscriber) > subscriber->told) {
      send_news(*subscriber);
      subscriber->refreshed = subscriber->told;
    }
  }
  to_refresh_.pop_back();
  return next_refresh_ = now + kRefreshPeriod / static_cast<int64_t>(subscribers_.size());
}

// Another server on this host would only take cores from it, and one at another site is far from the commits.
std::vector<Spreader::Other> Publisher::possible_takers(Instant now) const {
  const consensus::Raft& raft = parts_.raft;
  std::vector<Spreader::Other> takers;
  if (!raft.is_leader()) {
    if (raft.leader() && horizons_.is_in_touch(now))
      takers.push_back({raft.leader(), horizons_.strain_of_leader()});
    return takers;
  }
  const consensus::Member* own = raft.membership().find(raft.self());
  for (const consensus::Member& member : raft.membership().members) {
    const wire::Echo* echo = parts_.meter.of(now, member.id);
    if (own != nullptr && member.site == own->site && echo != nullptr && echo->strain_percent &&
        !parts_.meter.keeps_stalling(now, member.id) &&
        (parts_.options.forced_news_percent > 0 || !shares_host(raft, member.id)))
      takers.push_back({member.id, *echo->strain_percent / 100.0});
  }
  return takers;
}

// It is only advice, since an agent may have no other way, or a server on its own machine.
Instant Publisher::spread(Instant now) {
  if (subscribers_.size() == 0) return kNever;
  if (now < spread_at_ + Spreader::kPeriod) return spread_at_ + Spreader::kPeriod;
  const uint64_t messages = parts_.counters.news + parts_.counters.news_answers;
  const Spreader::Period period{parts_.transport.strain(),
                                static_cast<double>(messages - std::exchange(messages_, messages)) /
                                    seconds_in(now - std::exchange(spread_at_, now)),
                                subscribers_.size(), parts_.raft.is_leader(), possible_takers(now)};
  const std::vector<SubscriberId> all = subscribers_.all();
  const auto advise = [this](SubscriberId id, ServerId to) {
    if (starting_.contains(id)) return;
    ++parts_.counters.subscribers_sent_away;
    subscribers_.find(id)->next.try_next = to;
    send_news(*subscribers_.find(id));
  };
  if (const uint32_t forced = parts_.options.forced_news_percent; forced == 0) {
    for (const ServerId to : spreader_.end_period(period)) advise(all[++moves_ % all.size()], to);
  } else if (period.leads && !period.others.empty()) {
    for (const SubscriberId id : all) {
      // The stride spreads consecutive numbers over the hundred.
      if (id.value * 61 % 100 < forced) advise(id, period.others[++moves_ % period.others.size()].id);
    }
  }
  return now + Spreader::kPeriod;
}

Instant Publisher::poll(Instant now, bool is_fit) {
  if (!is_fit && subscribers_.size() > 0) dismiss_all();
  Instant wake = horizons_.poll(now, lead(), place_, subscribers_.size() > 0);
  if (horizons_.take_progress() || has_moved_) {
    has_moved_ = start_subscriptions();
    finish_reads();
    grant_wishes();
    start_reads();
  }
  wake = std::min({wake, push_news(now), refresh_idle(now), spread(now)});
  return subscribers_.tidy() || has_moved_ ? now : wake;
}

}  // namespace larch::server

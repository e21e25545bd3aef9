#include "net/links/switchboard.h"

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>

#include "base/check.h"
#include "base/codec.h"
#include "base/threads/spinner.h"
#include "net/sockets.h"

namespace larch::net {
namespace {

constexpr size_t kCoresPerCarrier = 4;
constexpr size_t kMostCarriers = 8;
// A commit must not wait behind a thousand agents, so links between servers have carriers of their own.
constexpr size_t kCoresPerServersCarrier = 8;
constexpr size_t kMostServersCarriers = 2;
// A leader has four other threads that spin, and they must not lose their cores. See journal/carriers.md.
constexpr size_t kFewestCoresToSpin = 8;

// A commit takes several turns, so none may be long.
constexpr size_t kEventsInTurn = 512;
constexpr size_t kEventsAtOneTime = 32;
constexpr size_t kFewestLinesForHelp = 32;

// Carriers leave quickly and come back slowly.
constexpr Duration kPeriodAtHome = 10ms;
constexpr Duration kPeriodAway = 200ms;
constexpr double kShareOfLoadToReturn = 0.75;
constexpr Duration kStall = 50ms;

}  // namespace

struct Switchboard::Post {
  Post(Loop& loop, const std::string& thread_name, Duration spin, size_t events)
      : carrier(loop, thread_name, spin),
        watcher(loop.context(), carrier.descriptor()),
        events_in_turn(events) {}
  ~Post() { watcher.release(); }

  Carrier carrier;
  asio::posix::stream_descriptor watcher;  // Borrows the carrier's descriptor while that is at home.
  bool is_watched = false;
  const size_t events_in_turn;
  size_t lines = 0;
  Duration work_before_period{};
};

Switchboard::Switchboard(Loop& loop, const NetworkOptions& options, Owner& owner)
    : loop_(loop), options_(options), owner_(owner) {
  if (!options.tls) return;
  const Duration spin = options.cores >= kFewestCoresToSpin ? Spinner::kLong : Duration{};
  const auto add_posts = [&](size_t count, const std::string& thread_name) {
    for (size_t i = 0; i < count; ++i)
      posts_.push_back(std::make_shared<Post>(loop_, thread_name, spin, kEventsInTurn / count));
  };
  if (options.cores < kCoresPerCarrier) {
    add_posts(1, "");
    return;
  }
  posts_for_servers_ = std::clamp<size_t>(options.cores / kCoresPerServersCarrier, 1, kMostServersCarriers);
  add_posts(posts_for_servers_, "peer-carrier");
  add_posts(std::min(options.cores / kCoresPerCarrier, kMostCarriers), "carrier");
}

Switchboard::~Switchboard() = default;

void Switchboard::add(wire::ConnectionId id, Peer peer, std::optional<Duration> dial_trip,
                      std::unique_ptr<Link> link) {
  const std::span all(posts_);
  const bool is_apart = peer.role == wire::Role::server && posts_for_servers_ > 0;
  const std::span choices = is_apart ? all.first(posts_for_servers_) : all.subspan(posts_for_servers_);
  Post& post = **std::ranges::min_element(choices, {}, &Post::lines);
  LARCH_CHECK(!lines_.contains(id));
  ++post.lines;
  post.carrier.adopt(id, std::move(link));
  lines_.emplace(id, Line{.post = &post, .peer = std::move(peer), .dial_trip = dial_trip});
}

Switchboard::Line* Switchboard::find(wire::ConnectionId id) {
  const auto found = lines_.find(id);
  return found != lines_.end() ? &found->second : nullptr;
}

std::vector<wire::ConnectionId> Switchboard::all() const {
  std::vector<wire::ConnectionId> ids;
  ids.reserve(lines_.size());
  for (const auto& [id, line] : lines_) ids.push_back(id);
  return ids;
}

template <class Message>
void Switchboard::queue(wire::ConnectionId id, Line& line, Message&& message) {
  if (!overflowed_.empty() && std::ranges::count(overflowed_, id) > 0) return;
  const size_t bytes = sizeof(uint32_t) + codec::size_of(message);
  line.given += bytes;
  line.post->carrier.send(id, std::forward<Message>(message), bytes);
  if (std::exchange(line.last_turn, turn_) != turn_) ++lines_in_turn_;
  if (line.backlog() > options_.max_backlog) overflowed_.push_back(id);
}

void Switchboard::send(wire::ConnectionId id, Line& line, const wire::Message& message) {
  queue(id, line, message);
}

void Switchboard::send(wire::ConnectionId id, Line& line, wire::Message&& message) {
  queue(id, line, std::move(message));
}

bool Switchboard::close(wire::ConnectionId id) {
  const auto entry = lines_.extract(id);
  if (!entry) return false;
  Post& post = *entry.mapped().post;
  LARCH_CHECK(post.lines > 0);
  --post.lines;
  post.carrier.close(id);
  post.carrier.flush();  // The loop may never take another turn.
  return true;
}

void Switchboard::fail(wire::ConnectionId id, const Carrier::Failure& failure) {
  const Line* const line = find(id);
  if (line == nullptr) return;
  const Peer peer = line->peer;
  close(id);
  owner_.lost(id, peer, failure);
}

void Switchboard::flush() {
  const bool wants_help = std::exchange(lines_in_turn_, 0) >= kFewestLinesForHelp;
  ++turn_;
  for (size_t i = 0; i < posts_.size(); ++i) posts_[i]->carrier.flush(wants_help && i >= posts_for_servers_);
  while (!overflowed_.empty()) {
    fail(overflowed_.front(), {kNotReading});
    overflowed_.erase(overflowed_.begin());
  }
  if (is_away_) return;
  for (const std::shared_ptr<Post>& post : posts_) {
    take_readings(*post);
    if (!post->is_watched) watch(post);
  }
}

// Only at the end of a turn, so that each socket is read once in it.
void Switchboard::watch(const std::shared_ptr<Post>& post) {
  post->is_watched = true;
  post->watcher.async_wait(asio::posix::descriptor_base::wait_read,
                           [this, weak = std::weak_ptr(post)](asio::error_code /*error*/) {
                             const std::shared_ptr<Post> alive = weak.lock();
                             if (!alive) return;
                             alive->is_watched = false;
                             if (is_away_) return;
                             const Instant began = BootClock::now();
                             alive->carrier.visit_sockets();
                             loop_.note_work(BootClock::now() - began);
                           });
}

bool Switchboard::has_news() const {
  return std::ranges::any_of(posts_, [](const auto& post) { return post->carrier.has_news(); });
}

bool Switchboard::look() {
  if (!has_news()) return false;
  const Instant began = BootClock::now();
  for (const std::shared_ptr<Post>& post : posts_) {
    take_readings(*post);
    for (size_t count = 0; count < post->events_in_turn && deliver(*post);) count += kEventsAtOneTime;
  }
  loop_.note_work(BootClock::now() - began);
  return true;
}

void Switchboard::take_readings(Post& post) {
  post.carrier.take_readings([this](const Carrier::Reading& reading) {
    if (const auto line = lines_.find(reading.link); line != lines_.end())
      line->second.gauges = reading.gauges;
  });
}

// Returns whether there may be more. Leases rely on a time that is read after all these events had come.
bool Switchboard::deliver(Post& post) {
  std::optional<Instant> now;
  return post.carrier.take_events(kEventsAtOneTime, [&](Carrier::Event& event) {
    if (!now) now = BootClock::now();
    deliver(*now, event);
    if (std::holds_alternative<Carrier::Failure>(event.what)) now.reset();  // The owner has read a later one.
  }) == kEventsAtOneTime;
}

void Switchboard::deliver(Instant now, Carrier::Event& event) {
  if (const auto* failure = std::get_if<Carrier::Failure>(&event.what)) return fail(event.link, *failure);
  if (const Line* line = find(event.link))
    owner_.received(now, event.link, line->peer, std::get<wire::Message>(std::move(event.what)));
}

bool Switchboard::poll(Instant now) {
  if (options_.cores == 0) return false;
  // If the whole process stood still, the carriers may have yet to run. The logic must not take that for its
  // peers' silence.
  const bool has_stalled = now - std::exchange(polled_at_, now) > kStall && is_away_;
  // A carrier whose events have gone untaken for so long reads nothing until they are.
  const bool had_news = has_stalled && look();
  if (has_stalled) {
    for (const std::shared_ptr<Post>& post : posts_) post->carrier.visit_sockets();
  }
  judge_load(now);
  return (has_stalled && look()) || had_news;
}

void Switchboard::judge_load(Instant now) {
  if (now < period_start_ + (is_away_ ? kPeriodAway : kPeriodAtHome)) return;
  const double seconds = seconds_in(now - std::exchange(period_start_, now));
  double load = 0;
  double busiest = 0;
  const auto count = [&](Duration worked, Duration& before) {
    const double share = seconds_in(worked - std::exchange(before, worked)) / seconds;
    load += share;
    busiest = std::max(busiest, share);
  };
  count(loop_.time_worked(), work_before_period_);
  for (const std::shared_ptr<Post>& post : posts_)
    count(post->carrier.time_worked(), post->work_before_period);
  strain_ += (busiest - strain_) * std::min(seconds / seconds_in(kPeriodAway), 1.0);
  const bool is_busy = load >= options_.load_to_share * (is_away_ ? kShareOfLoadToReturn : 1);
  if (posts_for_servers_ > 0) set_away(options_.is_restless ? !is_away_ : is_busy);
}

void Switchboard::set_away(bool is_away) {
  if (std::exchange(is_away_, is_away) == is_away) return;
  for (const std::shared_ptr<Post>& post : posts_) {
    post->carrier.set_away(is_away);
    if (is_away) {
      post->watcher.release();
    } else {
      post->watcher.assign(post->carrier.descriptor());
    }
  }
}

}  // namespace larch::net

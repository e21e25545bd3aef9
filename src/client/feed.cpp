#include "client/feed.h"

#include <fmt/core.h>

#include "client/loop/process_host.h"

namespace larch {
namespace {

constexpr std::chrono::milliseconds kWaitSlice = 50ms;

// A view is opened through the log, so its position is after every write that has been acknowledged.
class EndOfLog {
 public:
  EndOfLog(const std::vector<std::string>& agents, Duration give_up_after)
      : session_(Client({.agents = agents}).start_session({.give_up_after = give_up_after})),
        view_(session_.start(OpenView{})) {}

  std::optional<feed::Position> take(Duration patience) {
    std::optional<Result> result = view_.take(patience);
    if (!result) return std::nullopt;
    const std::optional<std::string> position = or_throw(*std::move(result)).value;
    if (!position) throw Error(Status::invalid, "the feed of changes needs state format 6");
    return feed::parse_position(*position);
  }

 private:
  Session session_;
  Ticket view_;
};

feed::Position position_now(const FeedOptions& options) {
  for (EndOfLog end(options.agents, options.give_up_after);; options.on_wait()) {
    if (const std::optional<feed::Position> position = end.take(kWaitSlice)) return *position;
  }
}

feed::Subscriber::Options bounds_of(const FeedOptions& options) {
  if (options.roots.size() > wire::kMaxFeedRoots)
    throw Error(Status::limit, fmt::format("a feed follows at most {} references", wire::kMaxFeedRoots));
  for (const Key& root : options.roots) check_node(root.bytes);
  feed::Subscriber::Options bounds{.roots = options.roots, .patience = options.give_up_after};
  if (bounds.roots.empty()) bounds.roots.emplace_back();
  if (!options.after.empty())
    bounds.after = options.after == "now" ? position_now(options) : feed::parse_position(options.after);
  if (!options.follow) bounds.until = position_now(options);
  return bounds;
}

}  // namespace

// Runs a loop only while its caller waits.
class Feed::Link final : private wire::Endpoint {
 public:
  explicit Link(FeedOptions options)
      : subscriber(bounds_of(options)),
        agents_(client::with_fixed_agents({.agents = std::move(options.agents)}, folder_).agents),
        on_wait_(std::move(options.on_wait)) {
    if (agents_.empty()) throw Error(Status::invalid, "no agent is named: set LARCH_AGENT to its socket");
    network_.serve(*this);
  }

  const Change* next(Instant deadline) {
    origin.check();
    for (bool has_time = true; has_time && subscriber.needs_page(); has_time = BootClock::now() < deadline) {
      on_wait_();
      origin.check();
      stop_at_ = std::min(deadline, BootClock::now() + kWaitSlice);
      loop_.run();
      const std::exception_ptr failure = std::exchange(failure_, {});
      check_start();
      if (failure) std::rethrow_exception(failure);
    }
    current_ = subscriber.take();
    return current_ ? &*current_ : nullptr;
  }

  const client::Origin origin;
  feed::Subscriber subscriber;

 private:
  // A follower needs no leader, so it asks for the end of the log only when in doubt, and doesn't wait.
  void check_start() {
    if (is_start_checked_) return;
    if (!subscriber.may_start_beyond_the_log()) return end_of_log_.reset();
    if (!end_of_log_) end_of_log_.emplace(agents_, FeedOptions{}.give_up_after);
    std::optional<feed::Position> end;
    try {
      end = end_of_log_->take(1ms);
      if (!end) return;
    } catch (const Error& error) {
      is_start_checked_ = error.status() == Status::denied || error.status() == Status::invalid;
      return end_of_log_.reset();
    }
    end_of_log_.reset();
    subscriber.check_start_against(*end);
    is_start_checked_ = true;
  }

  // The network must finish its turn.
  void keep_failure(const std::function<void()>& step) {
    try {
      step();
    } catch (const std::exception&) {
      failure_ = std::current_exception();
    }
  }

  void on_open(Instant /*now*/, wire::ConnectionId /*connection*/, wire::Role /*peer*/) override {}

  void on_message(Instant now, wire::ConnectionId /*connection*/, wire::Message&& message) override {
    if (auto* page = std::get_if<wire::ChangesPage>(&message))
      keep_failure([&] { subscriber.on_page(now, std::move(*page)); });
  }

  void on_close(Instant now, wire::ConnectionId /*connection*/, const std::string& reason) override {
    connection_ = {};
    unsent_.reset();
    keep_failure([&] { subscriber.on_break(now, reason); });
  }

  Instant poll(Instant now) override {
    if (stop_at_ == kNever) return kNever;
    if (!failure_ && subscriber.needs_page()) keep_failure([&] { ask(now); });
    if (!failure_ && subscriber.needs_page() && now < stop_at_)
      return std::min(stop_at_, subscriber.next_poll());
    loop_.stop();
    return stop_at_ = kNever;
  }

  void ask(Instant now) {
    if (std::optional<wire::WantChanges> wish = subscriber.poll(now)) {
      // This agent may be hung, or cut off.
      if (!wish->server && connection_ && !subscriber.trouble().empty())
        network_.close(std::exchange(connection_, {}));
      if (!connection_) connection_ = network_.dial(agents_[dials_++ % agents_.size()]);
      unsent_ = std::move(wish);
    }
    if (unsent_ && network_.peer(connection_) != nullptr)
      network_.give(connection_, *std::exchange(unsent_, {}));
  }

  net::Descriptor folder_;
  const std::vector<std::string> agents_;
  const std::function<void()> on_wait_;
  net::Loop loop_{{.spin = {}}};
  net::Network network_{loop_};
  wire::ConnectionId connection_;
  size_t dials_ = 0;
  std::optional<wire::WantChanges> unsent_;
  Instant stop_at_ = kNever;
  std::exception_ptr failure_;
  std::optional<EndOfLog> end_of_log_;
  bool is_start_checked_ = false;  // Or it can't be.
  std::optional<Change> current_;
};

Feed::Feed(FeedOptions options) : link_(std::make_unique<Link>(std::move(options))) {}
Feed::Feed(Feed&& other) noexcept = default;

Feed::~Feed() {
  if (link_ && link_->origin.inherited()) client::leak(link_);
}

const Change* Feed::next(Timeout timeout) {
  return link_->next(timeout && must_wait()
                         ? BootClock::now() + std::min<std::chrono::milliseconds>(*timeout, 24h * 365)
                         : kNever);
}

bool Feed::has_ended() const { return link_->subscriber.has_ended(); }

bool Feed::must_wait() const { return link_->subscriber.needs_page(); }

std::string Feed::position() const {
  const std::optional<feed::Position> position = link_->subscriber.position();
  return position ? text_of(*position) : "";
}

std::string Feed::trouble() const { return link_->subscriber.trouble(); }

}  // namespace larch

#include "feed/subscriber.h"

#include <fmt/core.h>

#include <utility>

namespace larch::feed {
namespace {

constexpr Duration kPollPeriod = 10ms;
constexpr Duration kPauseBetweenRounds = 100ms;
// Even an idle log grows ten times a second, so a server with nothing new for this long is cut off.
constexpr Duration kStale = 400ms;
// Short, so that a frozen server costs little. It grows to suit a thin link.
constexpr Duration kLeastTimeout = 1s;
constexpr Duration kMostTimeout = 30s;
// Pages are sized to take about this long, so that they don't crowd a thin link.
constexpr Duration kSlowPage = 400ms;
constexpr uint32_t kSmallestPage = 16 << 10;
constexpr Duration kLongestRound = 1min;  // Then it goes back to the best server.

}  // namespace

Subscriber::Subscriber(Options options)
    : options_(std::move(options)),
      read_(options_.after),
      taken_(read_),
      timeout_(kLeastTimeout),
      page_bytes_(kSmallestPage) {
  if (options_.until) check_start_against(*options_.until);
}

bool Subscriber::may_start_beyond_the_log() const {
  return options_.after && !options_.until && !is_confirmed_ && count(Status::unavailable) > 0 &&
         !trouble().empty();
}

void Subscriber::check_start_against(const Position& end) const {
  if (options_.after && (options_.after->place > end.place || options_.after->epoch > end.epoch)) {
    throw Error(
        Status::view_lost,
        "the position is beyond the end of the log, so it is of another cluster, or of a history that "
        "this one has lost");
  }
}

std::optional<Change> Subscriber::take() {
  if (!has_change()) return std::nullopt;
  Change change = std::move(ready_.front());
  ready_.pop_front();
  taken_ = change.position;
  return change;
}

std::optional<wire::WantChanges> Subscriber::poll(Instant now) {
  if (now < due_) return std::nullopt;
  if (asked_at_ != kNever) {
    timeout_ = std::min(2 * timeout_, kMostTimeout);
    page_bytes_ = kSmallestPage;
    turn_to_next(now, Status::retry, "no answer in time");
    return std::nullopt;
  }
  asked_at_ = now;
  due_ = now + timeout_;
  stalled_since_ = std::min(stalled_since_, now);
  trying_since_ = std::min(trying_since_, now);
  return wire::WantChanges{{}, ++tag_, server(), options_.roots, read_ ? text_of(*read_) : "", page_bytes_};
}

void Subscriber::on_break(Instant now, const std::string& why) {
  untried_.clear();
  turn_to_next(now, Status::retry, why);
}

void Subscriber::on_page(Instant now, wire::ChangesPage&& page) {
  if (page.tag != tag_ || asked_at_ == kNever) return;
  const Duration took = now - std::exchange(asked_at_, kNever);
  due_ = now;
  if (!server()) {
    if (page.servers.empty()) return turn_to_next(now, Status::retry, "it has reached no server");
    untried_.assign(page.servers.begin(), page.servers.end());
    servers_ = untried_.size();
    round_ends_ = now + kLongestRound;
    std::erase_if(failures_,
                  [this](const auto& failure) { return std::ranges::count(untried_, failure.first) == 0; });
  } else if (page.status == Status::ok) {
    timeout_ = std::clamp(std::max(2 * took, timeout_ * 7 / 8), kLeastTimeout, kMostTimeout);
    if (took > kSlowPage) page_bytes_ = std::max(page_bytes_ / 2, kSmallestPage);
    if (took < kSlowPage / 2 && page.body.size() >= page_bytes_)
      page_bytes_ = std::min(2 * page_bytes_, wire::kLargestFeedPage);
    on_pieces(now, page);
  } else if (page.status == Status::retry || page.status == Status::unavailable ||
             page.status == Status::view_lost) {
    turn_to_next(now, page.status, std::move(page.body));
  } else {
    throw Error(page.status == Status::conflict ? Status::view_lost : page.status, page.body);
  }
}

void Subscriber::on_pieces(Instant now, const wire::ChangesPage& page) {
  if (!read_) {
    const Position first = codec::decode<Piece>(page.body).through;
    if (!oldest_ || first.place < oldest_->place) oldest_ = first;
    return turn_to_next(now, Status::ok, "");
  }
  is_confirmed_ = true;
  const Place before = read_->place;
  for_each<Piece>(page.body, [this](const Piece& piece) { add(piece); });
  if (!page.has_more) due_ = now + kPollPeriod;
  if (read_->place > before || has_read_all_) {
    failures_.clear();
    stalled_since_ = trying_since_ = kNever;
    if (now >= round_ends_) untried_.clear();
  } else if (now - trying_since_ > kStale) {
    turn_to_next(now, Status::retry, "it has nothing newer, so it may have no leader");
  }
}

void Subscriber::add(const Piece& piece) {
  const auto end_transaction_before = [this](const Place& place) {
    if (!ready_.empty() && ready_.back().position.place.end_of_transaction() <= place)
      ready_.back().is_last = true;
  };
  if (has_read_all_) return;
  end_transaction_before(piece.place_of({}));
  if (options_.until && piece.through.place > options_.until->place) {
    has_read_all_ = true;
    read_ = options_.until;
    return;
  }
  if (ready_.empty()) taken_ = read_;
  for_each<NodeChange>(piece.changes, [&](const NodeChange& change) {
    ready_.push_back({.position = {piece.through.epoch, piece.place_of(change), piece.through.mark},
                      .verb = change.verb(),
                      .key = {std::string(change.key)},
                      .value = change.removes() ? std::nullopt : std::optional(std::string(change.value)),
                      .time = piece.time,
                      .session = piece.session});
  });
  end_transaction_before(piece.through.place);
  read_ = piece.through;
}

void Subscriber::turn_to_next(Instant now, Status status, std::string why) {
  if (!server()) failures_.clear();
  failures_[server()] = {status, std::move(why)};
  asked_at_ = trying_since_ = kNever;
  due_ = now;
  if (!untried_.empty()) untried_.pop_front();
  if (!untried_.empty()) return;
  if (!read_ && oldest_) {
    read_ = taken_ = oldest_;
    return failures_.clear();
  }
  if (trouble().empty()) return;
  due_ = now + kPauseBetweenRounds;
  check_hope(now);
}

size_t Subscriber::count(Status status) const {
  return static_cast<size_t>(
      std::ranges::count(failures_, status, [](const auto& failure) { return failure.second.first; }));
}

void Subscriber::check_hope(Instant now) {
  if (count(Status::view_lost) == failures_.size()) {
    if (options_.after || is_confirmed_) {
      throw Error(Status::view_lost,
                  "the position is too old: no server still has the changes after it. Begin again from a new "
                  "extract");
    }
    read_ = taken_ = oldest_ = std::nullopt;  // The oldest has only just been dropped.
    return;
  }
  const bool is_outage = count(Status::view_lost) == 0 && (is_confirmed_ || count(Status::unavailable) == 0);
  if (now - std::min(now, stalled_since_) < options_.patience || (is_outage && !options_.until)) return;
  stalled_since_ = kNever;
  throw Error(Status::unavailable, trouble());
}

std::string Subscriber::trouble() const {
  if (failures_.empty() || (failures_.size() < servers_ && !failures_.contains({}))) return "";
  std::string text = "no server gives the changes";
  for (const auto& [id, failure] : failures_)
    text += fmt::format("; {}: {}", id ? fmt::format("server {}", id.value) : "the agent", failure.second);
  return text;
}

}  // namespace larch::feed

#include "wire/flow/outbox.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/codec.h"

namespace larch::wire {
namespace {

// The time that so many packets of the budget take, unless that is too long.
struct Wait {
  int packets;
  Duration longest;

  Duration under(uint32_t budget) const { return std::min(Duration(1s) * packets / budget, longest); }
};
constexpr Wait kBetweenBatches{20, 2ms};
constexpr Wait kUnawaited{200, 30ms};  // A caller whose receipts fall short waits for one after all.
constexpr Wait kBetweenSpread{5, 1ms};
constexpr int kBurst = 100;               // Packets.
constexpr Duration kRenewalWait = 500ms;  // Also the longest for a spread.
constexpr Duration kNoticeWait = 2s;      // An agent's heartbeat comes sooner.
constexpr size_t kFullPacketBytes = 16 << 10;

}  // namespace

void Outbox::send(ConnectionId connection, const Message& message) {
  if (budget_ == 0 && boxes_.empty()) return network_.send(connection, message);
  Box& box = boxes_[connection];
  if (!box.is_open && must_queue(connection)) {
    join_line(connection, box);
    return hold(connection, box, message);
  }
  open(connection, box);
  network_.send(connection, message);
}

void Outbox::send(Instant now, ConnectionId connection, Message&& message, Patience patience) {
  if (budget_ == 0 && boxes_.empty()) return network_.give(connection, std::move(message));
  if (budget_ == 0 || patience == Patience::none) return send(connection, message);
  send_by(deadline(now, patience), connection, message);
}

void Outbox::send_in_batch(ConnectionId connection, const Message& message) {
  if (budget_ == 0) return send(connection, message);
  Box& box = boxes_[connection];
  if (box.is_open) return network_.send(connection, message);
  if (std::ranges::count(batches_, connection) == 0) batches_.push_back(connection);
  hold(connection, box, message);
}

void Outbox::send_by(Instant due, ConnectionId connection, const Message& message) {
  Box& box = boxes_[connection];
  if (box.is_open) return network_.send(connection, message);
  if (due < box.due) {
    alarms_.erase({std::exchange(box.due, due), connection});
    alarms_.emplace(due, connection);
  }
  hold(connection, box, message);
}

Instant Outbox::deadline(Instant now, Patience patience) {
  switch (patience) {
    case Patience::none:
      break;
    case Patience::unawaited:
      return now + kUnawaited.under(budget_);
    case Patience::spread:
      return last_spread_ =
                 std::min(std::max(last_spread_, now) + kBetweenSpread.under(budget_), now + kRenewalWait);
    case Patience::renewal:
      return now + kRenewalWait;
    case Patience::notice:
      return now + kNoticeWait;
  }
  return now;
}

bool Outbox::is_rationed(ConnectionId connection) const {
  const Peer* const other = network_.peer(connection);
  return budget_ != 0 && other != nullptr && other->role != Role::server;
}

bool Outbox::must_queue(ConnectionId connection) const {
  return (credit_ < 1 || !line_.empty()) && is_rationed(connection);
}

void Outbox::hold(ConnectionId connection, Box& box, const Message& message) {
  LARCH_CHECK(!box.is_open);  // It would never be sent.
  box.bytes += codec::size_of(message);
  if (box.bytes < kFullPacketBytes) return box.held.push_back(message);
  open(connection, box);
  network_.send(connection, message);
}

void Outbox::join_line(ConnectionId connection, Box& box) {
  if (!std::exchange(box.is_in_line, true)) line_.push_back(connection);
}

void Outbox::open(ConnectionId connection, Box& box) {
  if (box.is_open) return;
  for (const Message& message : box.held) network_.send(connection, message);
  alarms_.erase({box.due, connection});
  box = {.is_open = true};
  opened_.push_back(connection);
  ++packets_;
  if (is_rationed(connection)) credit_ = std::max(credit_ - 1, -double{kBurst});
  std::erase(batches_, connection);
}

// A commit needs only some of the followers, so it is as prompt if they take turns. After a pause two batches
// may leave together.
Instant Outbox::send_batches(Instant now) {
  while (!batches_.empty() && next_batch_ <= now) {
    const Duration gap = kBetweenBatches.under(budget_);
    next_batch_ = std::max(next_batch_, now - gap) + gap;
    open(batches_.front(), boxes_.at(batches_.front()));
  }
  return batches_.empty() ? kNever : next_batch_;
}

Instant Outbox::poll(Instant now) {
  if (budget_ == 0 && boxes_.empty()) return kNever;
  credit_ = std::min<double>(credit_ + seconds_in(now - std::exchange(credited_at_, now)) * budget_, kBurst);
  while (!alarms_.empty() && alarms_.begin()->first <= now) {
    const ConnectionId connection = alarms_.extract(alarms_.begin()).value().second;
    Box& box = boxes_.at(connection);
    must_queue(connection) ? join_line(connection, box) : open(connection, box);
  }
  for (; !line_.empty() && (credit_ >= 1 || budget_ == 0); line_.pop_front()) {
    const auto box = boxes_.find(line_.front());
    if (box != boxes_.end() && box->second.is_in_line) open(box->first, box->second);
  }
  const Instant batch = send_batches(now);
  for (const ConnectionId connection : opened_) boxes_.erase(connection);
  opened_.clear();

  const Instant alarm = alarms_.empty() ? batch : std::min(batch, alarms_.begin()->first);
  return line_.empty() ? alarm : std::min(alarm, now + kBetweenSpread.under(budget_));
}

size_t Outbox::backlog(ConnectionId connection) const {
  const auto box = boxes_.find(connection);
  return network_.backlog(connection) + (box == boxes_.end() ? 0 : box->second.bytes);
}

void Outbox::close(ConnectionId connection) {
  if (const auto box = boxes_.find(connection); box != boxes_.end()) open(connection, box->second);
  network_.close(connection);
}

}  // namespace larch::wire

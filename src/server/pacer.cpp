#include "server/pacer.h"

#include <algorithm>
#include <utility>

namespace larch::server {
namespace {

constexpr Duration kPeriod = 200ms;
constexpr size_t kMostHeld = 16;  // For one agent. They fill a packet well enough.

}  // namespace

void Pacer::send(Instant now, wire::ConnectionId agent, wire::Message message) {
  if (!std::holds_alternative<wire::Reply>(message)) return send_at_once(agent, message);
  ++replies_;
  if (gap_ == Duration::zero()) return send_at_once(agent, message);
  const auto [at, fresh] = resting_.try_emplace(agent, Resting{now});
  if (fresh) by_age_.push_back(agent);
  Resting& resting = at->second;
  resting.held.push_back(std::move(message));
  if (resting.since == now || resting.held.size() == kMostHeld) flush(agent, resting);
}

void Pacer::send_at_once(wire::ConnectionId agent, const wire::Message& message) {
  send_held(agent);
  transport_.send(agent, message);
}

void Pacer::send_held(wire::ConnectionId agent) {
  if (const auto found = resting_.find(agent); found != resting_.end()) flush(agent, found->second);
}

void Pacer::flush(wire::ConnectionId agent, Resting& resting) {
  for (const wire::Message& message : resting.held) transport_.send(agent, message);
  resting.held.clear();
}

Instant Pacer::poll(Instant now) {
  if (now >= counted_from_ + kPeriod) choose_gap(now);
  for (; !by_age_.empty(); by_age_.pop_front()) {
    const wire::ConnectionId agent = by_age_.front();
    Resting& resting = resting_.at(agent);
    if (now < resting.since + gap_) return resting.since + gap_;
    if (resting.held.empty()) {
      resting_.erase(agent);
    } else {
      flush(agent, resting);
      resting.since = now;
      by_age_.push_back(agent);
    }
  }
  return kNever;
}

// The gap grows from nothing at the limit to its longest at twice that.
void Pacer::choose_gap(Instant now) {
  const double seconds = seconds_in(now - std::exchange(counted_from_, now));
  const double rate = static_cast<double>(std::exchange(replies_, 0)) / seconds;
  const double excess = std::clamp(rate / options_.most_unpaced_replies - 1, 0.0, 1.0);
  gap_ = std::chrono::duration_cast<Duration>(options_.longest_reply_gap * excess);
}

}  // namespace larch::server

#include "agent/uplink/pulse.h"

#include <algorithm>

namespace larch::agent {
namespace {

constexpr Duration kSharedPeriod = 150ms;
constexpr Duration kPeriod = 400ms;
constexpr Duration kPeriodWithoutLease = 1s;
constexpr Duration kLeaseMargin = 100ms;
constexpr int kRoundTripsOfMargin = 2;
constexpr Duration kShortestPeriod = 20ms;  // While leases are short or refused.

}  // namespace

std::optional<wire::Heartbeat> Pulse::poll(const Moment& moment) {
  const auto [now, company, holds_ranges, lets_lapse] = moment;
  if (company == Company::call) answer_due_ = std::min(answer_due_, now + kPeriod);
  const bool wants_lease = holds_ranges && (!lets_lapse || company == Company::call);
  const bool shares =
      company != Company::none && unanswered_since_ == kNever && now >= beat_at_ + kSharedPeriod;
  if (!shares && now < next_poll() && (!wants_lease || lease_asked_)) return std::nullopt;

  beat_at_ = now;
  lease_asked_ = wants_lease;
  keeps_lease_ = wants_lease && !lets_lapse;
  unanswered_since_ = std::min(unanswered_since_, now);
  due_ = now + jittered(lets_lapse ? kPeriodWithoutLease : kPeriod);
  return wire::Heartbeat{++tag_, wants_lease};
}

std::optional<Instant> Pulse::on_reply(Instant now, const wire::HeartbeatReply& reply) {
  if (reply.tag != tag_ || unanswered_since_ == kNever) return std::nullopt;
  unanswered_since_ = kNever;
  trips_ = {trips_[1], now - beat_at_};
  if (keeps_lease_) {
    const Duration margin = kLeaseMargin + kRoundTripsOfMargin * (now - beat_at_);
    const Duration period = std::max(reply.lease * 2 / 5, reply.lease - margin);
    due_ = beat_at_ + jittered(std::clamp(period, kShortestPeriod, kPeriod));
  }
  if (!lease_asked_ || reply.lease <= Duration::zero()) return std::nullopt;
  return beat_at_ + reply.lease;
}

bool Pulse::is_pestered(Instant now) {
  std::shift_left(recalled_at_.begin(), recalled_at_.end(), 1);
  recalled_at_.back() = now;
  return now < recalled_at_.front() + kPeriod;
}

// A failover attaches all agents at once, and their heartbeats would stay in step.
Duration Pulse::jittered(Duration period) {
  return period - Duration(random_() % static_cast<uint64_t>(period.count() / 8));
}

}  // namespace larch::agent

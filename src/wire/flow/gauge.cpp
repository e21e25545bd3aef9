#include "wire/flow/gauge.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace larch::wire {
namespace {

constexpr Duration kJustNow = 2 * kProbePeriod;
constexpr Duration kLately = 3s;

}  // namespace

void Gauge::note(Instant now, Duration wait) {
  LARCH_CHECK(peaks_.empty() || peaks_.back().ended <= now);
  while (!peaks_.empty() && peaks_.back().wait <= wait) peaks_.pop_back();
  while (!peaks_.empty() && peaks_.front().ended < now - kLately) peaks_.pop_front();
  peaks_.push_back({now, wait});
}

// The last wait stands until there is another.
Duration Gauge::longest_since(Instant since) const {
  if (peaks_.empty()) return {};
  return std::ranges::lower_bound(peaks_.begin(), peaks_.end() - 1, since, {}, &Peak::ended)->wait;
}

Waits Gauge::read(Instant now, Duration present) const {
  const auto within = [&](Duration span) {
    return std::min(std::max(longest_since(now - span), present), kLongestWait);
  };
  return {within(kJustNow), within(kLately)};
}

Probe TripGauge::probe(Instant now) {
  last_sent_ = now;
  owed_since_ = std::min(owed_since_, now);
  return {now.time_since_epoch()};
}

void TripGauge::on_unsent(Instant now) {
  LARCH_CHECK(is_owed());
  trips_.note(now, now - std::exchange(owed_since_, kNever));
  is_cut_off_ = true;
}

Waits TripGauge::read(Instant now) const {
  return trips_.read(now, is_cut_off_ ? kLongestWait : now - std::min(now, owed_since_));
}

void TripGauge::on_echo(Instant now, const Echo& echo) {
  const Instant sent(echo.sent);
  if (sent < owed_since_ - kProbePeriod || sent > last_sent_ || !is_owed()) return;
  trips_.note(now, now - owed_since_);
  is_cut_off_ = false;
  owed_since_ = sent == last_sent_ ? kNever : std::min(last_sent_, sent + kProbePeriod);
}

}  // namespace larch::wire

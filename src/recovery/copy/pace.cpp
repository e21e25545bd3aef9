#include "recovery/copy/pace.h"

#include <algorithm>

namespace larch::recovery {
namespace {

constexpr double kShare = 0.8;
constexpr Duration kTrial = 400ms;
constexpr Duration kLongestBetweenTrials = 60s;  // Then trials take under 1% of the time.
constexpr Duration kAfterSlowTrial = 15s;
// Time that went unused, as in a sync, is made up for only this far back.
constexpr Duration kLongestCatchingUp = 50ms;

}  // namespace

void Pace::on_asked(Instant now, uint64_t bytes) {
  if (!fixed_rate_ && now >= next_trial_) {
    trial_began_ = trial_began_.value_or(now);
    next_ = now;
    return;
  }
  const double rate = fixed_rate_ ? static_cast<double>(*fixed_rate_) : kShare * std::ranges::max(measured_);
  const std::chrono::duration<double> takes(static_cast<double>(bytes) / std::max(rate, 1.0));
  next_ = (next_ == Instant{} ? now : std::max(next_, now - kLongestCatchingUp)) +
          std::chrono::ceil<Duration>(takes);
  if (!fixed_rate_) next_ = std::min(next_, next_trial_);  // A trial that met a stall gives almost no rate.
}

void Pace::on_received(Instant now, uint64_t bytes) {
  if (!trial_began_) return;
  trial_bytes_ += bytes;
  if (now - *trial_began_ < kTrial) return;
  measured_ = {static_cast<double>(trial_bytes_) / seconds_in(now - *trial_began_), measured_[0],
               measured_[1]};
  trial_began_.reset();
  trial_bytes_ = 0;
  // Either it met a stall, or the copy now takes all that there is. Further trials soon tell which.
  const bool has_slowed = measured_[0] < kShare * std::ranges::max(measured_);
  next_trial_ = now + (has_slowed ? std::min(between_trials_, kAfterSlowTrial) : between_trials_);
  between_trials_ = std::min(2 * between_trials_, kLongestBetweenTrials);
}

}  // namespace larch::recovery

#include "server/escrow/escrow_policy.h"

#include <algorithm>
#include <utility>

namespace larch::server {
namespace {

constexpr int kMostVotes = 16;
constexpr int kVotesToOpen = 4;
constexpr int kPeriodsToTurn = 3;  // The burst after a failover is shorter.
// Far enough apart that escrow's own cost doesn't close it again.
constexpr double kStrainToOpen = 0.5;
constexpr double kStrainToClose = 0.8;
constexpr double kRateTooLowToStrain = 2000;  // Then other work keeps the leader busy.

}  // namespace

void EscrowPolicy::time_entries(Instant now, const Log& log) {
  if (timed_.index && !timed_.sync && log.synced >= timed_.index) timed_.sync = now - timed_.began;
  if (timed_.index && !timed_.commit && log.committed >= timed_.index) timed_.commit = now - timed_.began;
  if (timed_.sync && timed_.commit) {
    const Duration cost = options_.least_escrow_saving + *timed_.sync / 2;
    const bool saves = *timed_.commit - *timed_.sync >= (on_ ? cost / 2 : cost);
    votes_ = std::clamp(votes_ + (saves ? 1 : -1), -kMostVotes, kMostVotes);
    timed_ = {};
  }
  const bool grew = log.last > std::exchange(last_seen_, log.last);
  if (!timed_.index && grew && log.last > std::max(log.synced, log.committed)) timed_ = {log.last, now};
}

bool EscrowPolicy::poll(Instant now, const Log& log, bool is_short_of_packets, double strain) {
  time_entries(now, log);
  if (now < period_start_ + options_.escrow_period) return on_;
  const double rate = std::exchange(requests_, 0) / seconds_in(now - std::exchange(period_start_, now));
  const bool saves_time = on_ ? rate <= options_.most_escrowed_requests && votes_ >= 0
                              : rate <= options_.most_escrowed_requests * 3 / 4 && votes_ >= kVotesToOpen;
  // A saturated leader's commits are slow because they queue, and escrow would only lengthen that queue.
  const bool has_time = strain < (on_ ? kStrainToClose : kStrainToOpen) || rate < kRateTooLowToStrain;
  const bool pays = saves_time && has_time && !is_short_of_packets;
  periods_against_ = pays == on_ ? 0 : periods_against_ + 1;
  if (periods_against_ == kPeriodsToTurn) {
    on_ = pays;
    periods_against_ = 0;
  }
  return on_;
}

}  // namespace larch::server

#pragma once

#include "server/leader/commit_timer.h"
#include "server/options.h"

namespace larch::server {

// Decides whether escrow pays. It saves a round trip between servers, but each write costs twice the packets,
// and may find a keeper's disk busy with the write before it.
class EscrowSwitch {
 public:
  EscrowSwitch(const CommitTimer& commits, const Options& options, Instant now)
      : commits_(commits), options_(options), syncs_(now), period_start_(now) {}

  // A request that suits escrow, whether or not it came that way.
  void count() { ++requests_; }

  bool poll(Instant now, Index last, Index synced) {
    syncs_.poll(now, last, synced);
    if (now < period_start_ + options_.escrow_period) return on_;
    const double rate = static_cast<double>(std::exchange(requests_, 0)) /
                        seconds_in(now - std::exchange(period_start_, now));
    const Duration sync = syncs_.least();
    const Duration saving = commits_.least() - sync;
    const Duration cost = options_.least_escrow_saving + sync / 2;
    // With margins, and a wait that the burst after a failover doesn't outlast.
    const bool pays = on_ ? rate <= options_.most_escrowed_requests && saving >= cost / 2
                          : rate <= options_.most_escrowed_requests * 3 / 4 && saving >= cost;
    periods_against_ = pays == on_ ? 0 : periods_against_ + 1;
    if (periods_against_ == kPeriodsToTurn) {
      on_ = pays;
      periods_against_ = 0;
    }
    return on_;
  }

 private:
  static constexpr int kPeriodsToTurn = 3;

  const CommitTimer& commits_;
  const Options& options_;
  CommitTimer syncs_;
  Instant period_start_;
  uint64_t requests_ = 0;
  int periods_against_ = 0;
  bool on_ = false;
};

}  // namespace larch::server

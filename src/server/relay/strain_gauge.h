#pragma once

namespace larch::server {

// Tells from the leader's work, period by period, whether stewards would be worth the trips that they add to
// every write. See journal/stewards.md.
class StrainGauge {
 public:
  struct Period {
    double strain = 0;
    // These are for each second, and include what stewards did.
    double requests = 0;
    double reads = 0;
    double recalls = 0;
  };

  void add(const Period& period) {
    const double movable = kRequestsPerRead * period.reads + period.recalls;
    const bool is_busy = period.strain > kBusy && movable >= kLeastMovable && movable >= period.requests / 2;
    const bool is_calm =
        period.strain < kCalm || movable < kLeastMovable / 2 || movable < period.requests / 8;
    busy_periods_ = is_busy ? busy_periods_ + 1 : 0;
    periods_to_calm_ = !is_calm ? kPeriodsToCalm : periods_to_calm_ - (periods_to_calm_ > 0 ? 1 : 0);
  }

  bool is_busy() const { return busy_periods_ >= kPeriodsToBusy; }
  bool is_calm() const { return periods_to_calm_ == 0; }

 private:
  // On separate machines, waits grew tenfold by 0.7. See journal/machines-0.8.0.md.
  static constexpr double kBusy = 0.6;
  static constexpr double kCalm = 0.3;
  static constexpr double kRequestsPerRead = 4;  // By their cost. A recall costs about as much as a request.
  static constexpr double kLeastMovable = 20'000;  // With less, it is other work that strains the leader.
  static constexpr unsigned kPeriodsToBusy = 4;    // The burst after a failover is shorter.
  static constexpr unsigned kPeriodsToCalm = 10;

  unsigned busy_periods_ = 0;
  unsigned periods_to_calm_ = 0;
};

}  // namespace larch::server

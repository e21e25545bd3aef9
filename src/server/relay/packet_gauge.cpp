#include "server/relay/packet_gauge.h"

#include <algorithm>

namespace larch::server {
namespace {

constexpr int kPeriodsToJudge = 4;  // The burst after a failover is shorter.
// Shares of the capacity.
constexpr double kBusy = 0.9;
constexpr double kRoomy = 0.75;
constexpr double kPacketsInLongTurn = 16;  // A loop that keeps up sends about two.
// Shares of the budget.
constexpr double kLeastCapacity = 0.3;
constexpr double kRegainedInPeriod = 0.004;

}  // namespace

void PacketGauge::add(const Period& period) {
  const bool is_behind = period.packets_a_turn > kPacketsInLongTurn && period.sent >= kLeastCapacity;
  used_ = period.sent / capacity_;
  busy_periods_ = is_behind || used_ > kBusy ? busy_periods_ + 1 : 0;
  roomy_periods_ = !is_behind && used_ < kRoomy ? roomy_periods_ + 1 : 0;
  capacity_ = is_behind && is_busy() ? std::min(capacity_, period.sent)
                                     : std::min(capacity_ + kRegainedInPeriod, 1.0);
}

bool PacketGauge::is_busy() const { return busy_periods_ >= kPeriodsToJudge; }

// It charges all the packets to the agents that are here, which errs towards too few.
uint64_t PacketGauge::room_for(uint64_t agents_here, uint64_t most) const {
  if (roomy_periods_ < kPeriodsToJudge) return 0;
  const double room = (kRoomy + kBusy) / 2 - used_;
  const double each = used_ / static_cast<double>(agents_here + 1);
  return room >= each * static_cast<double>(most) ? most : static_cast<uint64_t>(room / each);
}

}  // namespace larch::server

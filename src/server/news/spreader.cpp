#include "server/news/spreader.h"

#include <algorithm>

#include "base/check.h"

namespace larch::server {
namespace {

// On separate machines, waits grew tenfold by 0.7. See journal/machines-0.8.0.md.
constexpr double kBusy = 0.6;
constexpr double kCalm = 0.3;
constexpr double kLeastRelief = 0.15;     // So that two servers don't pass agents to and fro.
constexpr double kLeastMessages = 3'000;  // With fewer, it is other work that strains this server.
constexpr unsigned kPeriodsToBusy = 4;    // The burst after a failover is shorter.
constexpr unsigned kPeriodsToCalm = 10;
constexpr size_t kStepsToMoveAll = 10;

}  // namespace

std::vector<ServerId> Spreader::end_period(const Period& period) {
  LARCH_CHECK(period.leads || period.others.size() <= 1);
  const bool is_busy = period.strain > kBusy && period.messages >= kLeastMessages;
  const bool is_calm = !period.leads && !period.others.empty() && period.others.front().strain < kCalm;
  busy_periods_ = is_busy ? busy_periods_ + 1 : 0;
  calm_periods_ = is_calm ? calm_periods_ + 1 : 0;

  std::vector<ServerId> takers;
  for (const Other& other : period.others) {
    const bool relieves = busy_periods_ >= kPeriodsToBusy && other.strain < period.strain - kLeastRelief;
    if (relieves || calm_periods_ >= kPeriodsToCalm) takers.push_back(other.id);
  }
  std::vector<ServerId> moves(takers.empty() ? 0
                                             : (period.subscribers + kStepsToMoveAll - 1) / kStepsToMoveAll);
  for (ServerId& to : moves) to = takers[++turn_ % takers.size()];
  return moves;
}

}  // namespace larch::server

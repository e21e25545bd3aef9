#include "agent/uplink/juror.h"

#include <algorithm>
#include <utility>

namespace larch::agent {
namespace {

constexpr uint32_t kJurors = 12;  // Then the lot falls on under three once in 2,000 times.
constexpr Duration kPeriodUnanswered = 1s;
constexpr Duration kPeriodOutsideJury = 10s;
constexpr Duration kBusyAfterCall = 2s;

}  // namespace

bool Juror::is_drawn() const {
  // The same agents stay drawn while the count changes a little.
  return agents_ > 0 && (lot_ >> 32) * agents_ < uint64_t{kJurors} << 32;
}

void Juror::on_echo(Instant now, wire::ConnectionId connection, const wire::Echo& echo) {
  for (auto& [server, gauge] : gauges_) {
    if (servers_.connection_to(server) == connection) gauge.on_echo(now, echo);
  }
  // A server that has just started knows of too few.
  agents_in_round_ = std::max(agents_in_round_, echo.agents);
  agents_ = agents_in_round_;
}

Instant Juror::next_poll() const {
  return is_drawn() && probed_at_ < busy_until_ ? probed_at_ + wire::kProbePeriod : kNever;
}

bool Juror::poll(Instant now) {
  const bool was_busy = next_poll() != kNever;
  const bool has_call = std::exchange(has_call_, false);
  if (has_call) busy_until_ = now + kBusyAfterCall;
  const Duration period = is_drawn()     ? wire::kProbePeriod
                          : agents_ == 0 ? kPeriodUnanswered
                                         : kPeriodOutsideJury;
  // Outside the jury, a probe only shares a call's packet.
  if (!(was_busy || has_call) || now < probed_at_ + period || servers_.members().empty()) return false;
  if (!was_busy) gauges_.clear();
  const bool has_timings = !gauges_.empty();
  probed_at_ = now;
  agents_in_round_ = 0;
  const std::vector<wire::ServerAddress>& members = servers_.members();
  std::erase_if(gauges_, [&](const auto& gauge) {
    return std::ranges::count(members, gauge.first, &wire::ServerAddress::id) == 0;
  });
  for (const wire::ServerAddress& member : members) {
    wire::TripGauge& gauge = gauges_[member.id];
    const wire::Probe probe = gauge.probe(now);
    const wire::ConnectionId connection = servers_.connection_to(member.id);
    connection ? transport_.send(connection, probe) : gauge.on_unsent(now);
  }
  return has_timings;
}

std::optional<wire::Timings> Juror::timings(Instant now) const {
  if (!is_drawn() || now >= busy_until_) return std::nullopt;
  wire::Timings timings{lot_};
  for (const auto& [server, gauge] : gauges_) timings.servers.push_back({server, gauge.read(now)});
  return timings;
}

}  // namespace larch::agent

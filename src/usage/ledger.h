#pragma once

#include <optional>
#include <unordered_map>
#include <unordered_set>

#include "usage/efforts.h"
#include "usage/waits.h"

namespace larch::usage {

inline constexpr Duration kReportPeriod = 2s;
inline constexpr Duration kIdleReportPeriod = 10s;  // For its certificate.

// What an agent's clients have done of late. Each report halves what came before it, and its period too.
class Ledger {
 public:
  Ledger(std::string machine, uint64_t agent) : sums_{.machine = std::move(machine), .agent = agent} {}

  void add(Instant now, const wire::Usage& clients);
  // The busiest, if a report is due.
  std::optional<wire::Usage> take_report(Instant now);
  void set_certificate_end(std::chrono::seconds end) { sums_.certificate_ends = end; }
  const Waits& waits() const { return waits_; }  // Since the agent started.

 private:
  wire::Usage sums_;  // Without its rows.
  std::unordered_map<SessionId, wire::SessionEffort> sessions_;
  std::unordered_map<std::string, wire::GlobalEffort> globals_;
  std::unordered_set<SessionId> heard_;  // Since the last report.
  Instant since_ = kNever;
  Instant next_idle_report_;
  Waits waits_;
  Waits recent_waits_;   // Since the last report.
  Waits earlier_waits_;  // In the period before.
};

}  // namespace larch::usage

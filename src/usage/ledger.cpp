#include "usage/ledger.h"

#include <utility>

namespace larch::usage {
namespace {

constexpr size_t kMostSessions = 16384;
constexpr size_t kMostGlobals = 4096;
constexpr size_t kRowsInReport = 32;
constexpr Duration kClientsPeriod = 1s;
constexpr unsigned kBitsDroppedFromWaits = 2;  // So `larch top` is high by an eighth at most.

void halve(wire::Effort& effort) {
  for (const Measure measure : kMeasures) effort.*measure /= 2;
  if (effort.lock_wait_us < 1000) effort.lock_wait_us = 0;
}

template <class Rows>
auto take_busiest(Rows& rows) {
  std::vector<typename Rows::mapped_type> busiest;
  busiest.reserve(rows.size());
  for (auto& [name, row] : rows) {
    busiest.push_back(row);
    halve(row.effort);
  }
  std::erase_if(rows, [](const auto& each) { return each.second.effort == wire::Effort{}; });
  keep_busiest(busiest, kRowsInReport);
  return busiest;
}

}  // namespace

void Ledger::add(Instant now, const wire::Usage& clients) {
  if (since_ == kNever) since_ = now - kClientsPeriod;
  waits_.add(clients.waits);
  recent_waits_.add(clients.waits);
  for (const wire::SessionEffort& more : clients.sessions) {
    usage::add(sums_.total, more.effort);
    if (sessions_.size() == kMostSessions && !sessions_.contains(more.session)) continue;
    heard_.insert(more.session);
    wire::SessionEffort& row = sessions_[more.session];
    row.session = more.session;
    row.routine = more.routine.substr(0, kMaxNameLength);
    usage::add(row.effort, more.effort);
  }
  for (const wire::GlobalEffort& more : clients.globals) {
    if (more.name.size() > kMaxNameLength + 1 ||
        (globals_.size() == kMostGlobals && !globals_.contains(more.name)))
      continue;
    usage::add(globals_.try_emplace(more.name, wire::GlobalEffort{more.name}).first->second.effort,
               more.effort);
  }
}

std::optional<wire::Usage> Ledger::take_report(Instant now) {
  const bool is_idle = since_ == kNever;
  if (is_idle ? sums_.certificate_ends == 0s || now < next_idle_report_ : since_ > now - kReportPeriod)
    return std::nullopt;
  next_idle_report_ = now + kIdleReportPeriod;
  if (is_idle) return sums_;
  sums_.period += now - std::exchange(since_, now);
  wire::Usage report = sums_;
  // Else a load that has ended would hide live writers for most of a minute.
  std::erase_if(sessions_, [this](const auto& each) { return !heard_.contains(each.first); });
  heard_.clear();
  report.sessions = take_busiest(sessions_);
  report.globals = take_busiest(globals_);
  earlier_waits_.add(recent_waits_);
  report.waits = earlier_waits_.packed(kBitsDroppedFromWaits);
  earlier_waits_ = std::exchange(recent_waits_, {});
  halve(sums_.total);
  sums_.period /= 2;
  if (sums_.total == wire::Effort{} && globals_.empty()) {
    since_ = kNever;
    sums_.period = {};
    earlier_waits_ = {};
  }
  return report;
}

}  // namespace larch::usage

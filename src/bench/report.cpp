#include "bench/report.h"

#include <fmt/core.h>

#include <stdexcept>

#include "bench/random.h"

namespace larch::bench {
namespace {

constexpr size_t kFailuresKept = 20;

}  // namespace

void Ledger::add(int64_t order) {
  ++saves;
  checksum += hash_of(order);
}

void Ledger::merge(const Ledger& other) {
  saves += other.saves;
  checksum += other.checksum;
  interrupted.insert(interrupted.end(), other.interrupted.begin(), other.interrupted.end());
}

void Report::fail(std::string what) {
  ++(*this)[Count::failed_checks];
  if (failures.size() < kFailuresKept) failures.push_back(std::move(what));
}

Histogram Report::all_requests() const {
  Histogram all;
  for (auto wait = static_cast<size_t>(Wait::get); wait < kWaits; ++wait) all.merge(waits[wait]);
  return all;
}

void Report::add(const Report& other) {
  for (const auto& [part, ledger] : other.parts) parts[part].merge(ledger);
  for (size_t wait = 0; wait < kWaits; ++wait) waits[wait].merge(other.waits[wait]);
  for (size_t count = 0; count < kCounts; ++count) counts[count] += other.counts[count];
  timeline.resize(std::max(timeline.size(), other.timeline.size()));
  for (size_t slot = 0; slot < other.timeline.size(); ++slot) {
    timeline[slot].requests += other.timeline[slot].requests;
    timeline[slot].waits.merge(other.timeline[slot].waits);
  }
  failures.insert(failures.end(), other.failures.begin(), other.failures.end());
  failures.resize(std::min(failures.size(), kFailuresKept));
}

void Report::merge(const Report& other) {
  if (workload != other.workload || settings != other.settings || measured != other.measured) {
    throw std::runtime_error("these results are of different runs: every part needs the same options");
  }
  for (const auto& [part, ledger] : other.parts) {
    if (parts.contains(part)) throw std::runtime_error(fmt::format("part {} is given twice", part));
  }
  add(other);
}

}  // namespace larch::bench

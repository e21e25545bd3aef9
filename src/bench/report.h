#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "base/histogram.h"

namespace larch::bench {

enum class Wait : uint8_t {
  view,
  open,
  save,
  contended_open,  // Met another editor, and so waited for a person.
  start_delay,     // From an action's intended start to its real one.
  chart_in_m,      // The reading of a chart, as the M program itself timed it.
  hand_over,
  trip,  // Of bench/trip.h.
  get,   // From here on, the primitives.
  data,
  order,
  page,
  set,
  increment,
  kill,
  atomic,
  try_lock,
  lock,  // Includes its time in the queue behind other sessions.
  unlock,
};
inline constexpr size_t kWaits = static_cast<size_t>(Wait::unlock) + 1;

enum class Count : uint8_t {
  requests,  // These four count what ended within the measured time.
  reads,
  local_reads,
  hand_overs,
  save_calls,  // The writes and lock calls of the measured saves.
  audit_rows,  // Written in the whole run.
  abandoned_opens,
  unstarted_actions,
  lost_sessions,
  failed_checks,
};
inline constexpr size_t kCounts = static_cast<size_t>(Count::failed_checks) + 1;

// The saves of one part of a clinic run, for the final check to find in the database.
struct Ledger {
  uint64_t saves = 0;
  uint64_t checksum = 0;             // The sum of their order numbers' hashes.
  std::vector<int64_t> interrupted;  // The order numbers of saves whose sessions were lost.

  void add(int64_t order);
  void merge(const Ledger& other);
};

struct TimeSlot {
  uint64_t requests = 0;  // That ended in the slot.
  Histogram waits;        // Of the actions that were to start in it.
};

// What a thread, a process or a whole run measured.
struct Report {
  std::string workload;
  std::map<std::string, std::string> settings;  // The same in every part of a run.
  std::map<int, Ledger> parts;                  // By number, from 0.
  Duration measured{};
  Duration slot_width{};
  std::array<Histogram, kWaits> waits;
  std::array<uint64_t, kCounts> counts{};
  std::vector<TimeSlot> timeline;
  std::vector<std::string> failures;  // The first few.
  bool final_check_done = false;

  Histogram& operator[](Wait wait) { return waits[static_cast<size_t>(wait)]; }
  const Histogram& operator[](Wait wait) const { return waits[static_cast<size_t>(wait)]; }
  uint64_t& operator[](Count count) { return counts[static_cast<size_t>(count)]; }
  uint64_t operator[](Count count) const { return counts[static_cast<size_t>(count)]; }

  void fail(std::string what);
  bool passed() const { return (*this)[Count::failed_checks] == 0; }
  Histogram all_requests() const;

  // Adds another thread's measurements.
  void add(const Report& other);
  // Adds other parts. Throws unless they are of the same run, and new.
  void merge(const Report& other);
};

std::string to_text(const Report& report);
std::string to_json(const Report& report);
Report report_from_json(const std::string& text);

}  // namespace larch::bench

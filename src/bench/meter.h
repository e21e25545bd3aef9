#pragma once

#include "bench/report.h"

namespace larch::bench {

// A run warms up from `start`, and is measured from `from` to `end`.
struct Schedule {
  Instant start;
  Instant from;
  Instant end;

  bool measures(Instant time) const { return from <= time && time < end; }
};

// Sees the measured waits of every thread as they end, and may cut the run short.
class Observer {
 public:
  virtual ~Observer() = default;
  virtual void on_wait(Wait kind, Duration waited) = 0;
  virtual bool wants_the_end() const = 0;
};

// Takes one thread's measurements. A wait counts if it was to start in the measured time, however late it
// ends.
class Meter {
 public:
  Report report;
  Observer* observer = nullptr;

  const Schedule& schedule() const { return schedule_; }
  void follow(const Schedule& schedule) {
    schedule_ = schedule;
    report.measured = schedule.end - schedule.from;
    report.slot_width = std::max<Duration>(kNarrowestSlot, report.measured / kMostSlots);
    report.timeline.resize((report.measured - 1ns) / report.slot_width + 1);
  }
  bool ends_before(Instant time) {
    if (observer != nullptr && observer->wants_the_end()) schedule_.end = std::min(schedule_.end, time);
    return time >= schedule_.end;
  }

  void wait(Wait kind, Instant intended, Duration waited) {
    if (!schedule_.measures(intended)) return;
    report[kind].record(waited);
    if (observer != nullptr) observer->on_wait(kind, waited);
  }
  void action(Wait kind, Instant intended, Instant now) {
    wait(kind, intended, now - intended);
    if (schedule_.measures(intended)) slot_at(intended).waits.record(now - intended);
  }
  void count(Count what, Instant now) { report[what] += schedule_.measures(now) ? 1 : 0; }
  void requests_ended(size_t count, Instant now) {
    if (!schedule_.measures(now)) return;
    report[Count::requests] += count;
    slot_at(now).requests += count;
  }

 private:
  static constexpr Duration kNarrowestSlot = 250ms;
  static constexpr int kMostSlots = 1200;

  TimeSlot& slot_at(Instant time) { return report.timeline[(time - schedule_.from) / report.slot_width]; }

  Schedule schedule_;
};

}  // namespace larch::bench

#pragma once

#include <deque>

#include "wire/probes.h"

namespace larch::wire {

inline constexpr Duration kProbePeriod = 100ms;
// No wait counts for more, and one that can't be timed counts for this.
inline constexpr Duration kLongestWait = 10s;

// Remembers the longest waits of the last few seconds.
class Gauge {
 public:
  void note(Instant now, Duration wait);
  // `present` is a wait that has yet to end.
  Waits read(Instant now, Duration present = {}) const;

 private:
  struct Peak {
    Instant ended;
    Duration wait;
  };

  Duration longest_since(Instant since) const;

  std::deque<Peak> peaks_;  // Each is later and shorter than the one before.
};

// Times one server by probes, any of which may be lost.
class TripGauge {
 public:
  Probe probe(Instant now);
  void on_echo(Instant now, const Echo& echo);
  bool is_owed() const { return owed_since_ != kNever; }
  // The probe found no connection. Once there is one again, that is not held against the server.
  void on_unsent(Instant now);
  Waits read(Instant now) const;

 private:
  Gauge trips_;
  bool is_cut_off_ = false;
  Instant last_sent_;
  Instant owed_since_ = kNever;
};

}  // namespace larch::wire

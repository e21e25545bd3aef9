#pragma once

#include <string>
#include <vector>

#include "bench/worker.h"

namespace larch::bench {

// What every workload takes. Sessions and rates are for the whole run, not for one part.
struct RunOptions {
  int64_t sessions = 1;
  double seconds = 10;
  double warm_up = 1;
  int threads = 0;      // Zero chooses.
  int connections = 0;  // Zero for one to each entry point, or for each thread if that is more.
  uint64_t seed = 1;
  Part part;
  double start_at = 0;  // Unix time at which the warm-up starts. Zero for at once.
  Deferral deferring = Deferral::no;
  std::vector<std::string> trip_servers;  // Two, or none.

  int64_t own_sessions() const { return share_of(sessions, part.number, part.count); }
};

// Has at most `most_threads` unless the options say otherwise, and no more threads than sessions.
Crew make_crew(Target& target, const RunOptions& options, int64_t most_threads);

// Throws if the options' start is long past.
Schedule schedule_of(const RunOptions& options);

}  // namespace larch::bench

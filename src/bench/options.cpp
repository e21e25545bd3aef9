#include "bench/options.h"

#include <fmt/core.h>

#include "base/threads/cores.h"

namespace larch::bench {

Crew make_crew(Target& target, const RunOptions& options, int64_t most_threads) {
  const int64_t chosen = options.threads > 0
                             ? options.threads
                             : std::min<int64_t>(most_threads, static_cast<int64_t>(usable_cores()));
  const auto threads = static_cast<int>(std::max<int64_t>(std::min(chosen, options.own_sessions()), 1));
  return {target, threads, options.connections > 0 ? options.connections : target.entry_points()};
}

Schedule schedule_of(const RunOptions& options) {
  const Instant now = BootClock::now();
  Instant start = now;
  if (options.start_at > 0) {
    start += duration_of(options.start_at) - std::chrono::system_clock::now().time_since_epoch();
  }
  const Instant from = start + duration_of(options.warm_up);
  if (from < now) {
    throw std::runtime_error(fmt::format("the sessions opened {:.1f} s after --start-at: give a later time",
                                         seconds_in(now - start)));
  }
  return {std::max(start, now), from, from + duration_of(options.seconds)};
}

}  // namespace larch::bench

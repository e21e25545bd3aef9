#pragma once

#include <chrono>

namespace larch {

using Duration = std::chrono::nanoseconds;

// Counts through suspension and ignores the wall clock. Only shells call now(); logic is handed the time.
struct BootClock {
  using duration = Duration;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr bool is_steady = true;
  static time_point now();
};

using Instant = BootClock::time_point;
inline constexpr Instant kNever = Instant::max();

constexpr double seconds_in(Duration span) { return std::chrono::duration<double>(span).count(); }
constexpr double milliseconds_in(Duration span) {
  return std::chrono::duration<double, std::milli>(span).count();
}
constexpr Duration duration_of(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// The one assumption about clocks: each runs within 1% of real time, so two differ by about 2% at most.
// Whoever relies on a span that another machine times shortens it, and whoever waits one out lengthens it.
constexpr Duration shortened_for_drift(Duration span) { return span - span / 40; }
constexpr Duration lengthened_for_drift(Duration span) { return span + span / 40; }

using namespace std::chrono_literals;

}  // namespace larch

#include "base/pause_watch.h"

#include <algorithm>
#include <utility>

namespace larch {
namespace {

// Slewing moves both clocks alike, so only a step changes their difference. The margin for drift covers a
// smaller one than this.
constexpr Duration kLeastStep = 500us;
constexpr int kReadings = 3;

Duration wall_time() { return std::chrono::system_clock::now().time_since_epoch(); }

// An interruption between the two clocks can only lower a reading.
Duration measure_wall_ahead() {
  Duration most = Duration::min();
  for (int reading = 0; reading < kReadings; ++reading) {
    const Duration wall = wall_time();
    most = std::max(most, wall - BootClock::now().time_since_epoch());
  }
  return most;
}

}  // namespace

PauseWatch::PauseWatch() : wall_ahead_(measure_wall_ahead()) {}

Duration PauseWatch::check(Instant now) {
  const auto is_usual = [this](Duration ahead) { return std::chrono::abs(ahead - wall_ahead_) < kLeastStep; };
  if (is_usual(wall_time() - now.time_since_epoch())) return {};
  const Duration ahead = measure_wall_ahead();
  if (is_usual(ahead)) return {};
  return std::max(ahead - std::exchange(wall_ahead_, ahead), Duration{});
}

}  // namespace larch

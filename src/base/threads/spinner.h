#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/threads/crowding.h"
#include "base/time.h"

namespace larch {

// Waking a thread on another core takes tens of microseconds, and a durable write passes a dozen threads.
// So a thread looks for its next event before it sleeps: briefly, or up to its limit while most of its waits
// end within that, and not at all while other threads keep taking the core. For one thread at a time.
class Spinner {
 public:
  // Covers a hop within one machine, for about the cost of the wake-up that it saves.
  static constexpr Duration kBrief = 50us;
  // Covers a commit.
  static constexpr Duration kLong = 1ms;

  // A machine with few cores never spins, since the sender may need this one.
  explicit Spinner(Duration limit);

  // Each occasion learns by itself whether the waits after it are short.
  void note_occasion(uint8_t occasion) { occasion_ = occasion; }

  bool expects_short_wait() const { return short_waits_[occasion_] >= kShortWaitsNeeded; }

  // Begins a wait. True as soon as ready() is, or `due` has come. After false the caller sleeps, then calls
  // woke().
  template <class Ready>
  bool spin(Instant due, const Ready& ready) {
    Instant now = began_ = BootClock::now();
    waiting_after_ = occasion_;
    if (limit_ == 0s || crowding_.is_resting(now)) return now >= due;
    const Instant until = now + (expects_short_wait() ? limit_ : std::min(limit_, kBrief));
    while (!ready()) {
      if (now >= due) return true;
      if (now >= until || !yield_quickly(now)) return false;
    }
    count_wait(true);
    crowding_.note_wake_up_saved();
    return true;
  }
  void woke() { count_wait(BootClock::now() < began_ + limit_); }

  bool may_spin() const { return limit_ > 0s; }

 private:
  static constexpr int kShortWaitsNeeded = 8;
  static constexpr int kCostOfLongWait = 2;

  bool yield_quickly(Instant& now);
  void count_wait(bool was_short) {
    uint8_t& score = short_waits_[waiting_after_];
    score = std::clamp(score + (was_short ? 1 : -kCostOfLongWait), 0, 2 * kShortWaitsNeeded);
  }

  const Duration limit_;
  Instant began_;
  uint8_t occasion_ = 0;
  uint8_t waiting_after_ = 0;
  std::array<uint8_t, 256> short_waits_{};
  Crowding crowding_;
};

}  // namespace larch

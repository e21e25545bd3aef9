#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"

namespace larch::gtm {

// Weighs the round trips that runs save against what they cost, and *pauses* them where they don't pay.
// A pause awaits the first few calls of each *stretch*, which lasts from one barrier to the next. A longer
// stretch ends it. A dear checkpoint waits until runs would have saved as much.
// Only speed depends on this. journal/when-runs-pay.md has the figures.
class Ledger {
 public:
  // In the order in which a run makes them.
  void before_checkpoint();
  void begin_try();
  void on_spared_wait() { ++run_.spared; }  // For a write or a lock call.
  void on_guess() { run_.guesses += run_.trips == 0 ? 1 : 0; }
  void on_claim() { ++run_.trips; }
  void on_commit(Duration took);
  // `held_up_others`: its turn kept out those whom the program's own locks would have let in.
  void on_applied(bool held_up_others, bool fell_due);

  Duration trip() const { return trip_; }  // That of a small commit, at its quickest of late.

  void on_barrier() { calls_ = 0; }
  // For each write or lock call.
  void on_call() { ++calls_; }

  // Between runs, given what a checkpoint would now cost. The first comes before on_call().
  bool awaits_call(Duration checkpoint);
  bool awaits_read(Duration checkpoint) const { return is_paused() || is_too_dear(checkpoint); }

 private:
  static constexpr size_t kFirstPatience = 8;
  static constexpr size_t kFirstPause = 64;
  static constexpr Duration kMostCredit = 250ms;

  // Its times are the processor's, so that a busy machine doesn't distort them.
  struct Entry {
    size_t spared = 0;   // In this try.
    size_t guesses = 0;  // Of the first.
    size_t trips = 0;
    Duration began{};
    std::optional<Duration> first_try_began;
    Duration try_began{};
  };

  bool is_paused() const { return stretches_left_ > 0; }
  bool pause_goes_on();
  bool is_too_dear(Duration checkpoint) const;

  Entry run_;
  Duration trip_ = 1s;

  size_t calls_ = 0;  // In this stretch.
  Duration stretch_began_{};

  Duration credit_ = kMostCredit;  // Trips saved, less the cost of memory.
  Duration forgone_{};  // What runs would have saved since the last. It starts below zero after a debt.
  int interest_ = 1;

  size_t paid_ = 0;    // Runs since the last pause.
  size_t unpaid_ = 0;  // Runs in a row.
  size_t patience_ = kFirstPatience;
  size_t pauses_ = 0;  // Since runs last paid well.

  // These describe the unpaid runs' stretches.
  size_t most_calls_ = 0;
  Duration longest_stretch_ = Duration::max();  // A batch job has no barriers.

  size_t stretches_left_ = 0;
};

}  // namespace larch::gtm

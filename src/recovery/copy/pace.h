#pragma once

#include <array>
#include <optional>

#include "base/time.h"

namespace larch::recovery {

// When a copy may ask for more. Without a rate it runs flat out for a moment now and then, and in between
// takes four fifths of what that gave. So the slowest part, be it a disk, a link or a core, has no queue for
// commits to wait in.
class Pace {
 public:
  explicit Pace(std::optional<uint64_t> bytes_per_second) : fixed_rate_(bytes_per_second) {}

  Instant next() const { return next_; }
  void on_asked(Instant now, uint64_t bytes);
  void on_received(Instant now, uint64_t bytes);

 private:
  const std::optional<uint64_t> fixed_rate_;
  Instant next_;
  std::array<double, 3> measured_{};  // Bytes a second, in the last three trials.
  Instant next_trial_;
  Duration between_trials_ = 1s;
  std::optional<Instant> trial_began_;
  uint64_t trial_bytes_ = 0;
};

}  // namespace larch::recovery

#pragma once

#include <algorithm>
#include <random>

#include "base/time.h"

namespace larch {

// Delays that double up to a limit. Each is jittered, so that many who failed together don't retry together.
class Backoff {
 public:
  Backoff(Duration first, Duration most) : first_(first), most_(most), next_(first) {}

  Duration next(std::mt19937_64& random) {
    const Duration half = next_ / 2;
    next_ = std::min(most_, next_ * 2);
    return half + Duration(random() % static_cast<uint64_t>(half.count()));
  }
  void reset() { next_ = first_; }

 private:
  Duration first_;
  Duration most_;
  Duration next_;
};

}  // namespace larch

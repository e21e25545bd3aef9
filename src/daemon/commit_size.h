#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace larch::server {

// How much of a backlog of entries goes into one write to the store. A large write costs less for each node,
// but every reply waits for its end, and bytes say little about the cost of a kill or of a read from disk.
// So the size grows only while there is a backlog and writes are quick.
class CommitSize {
 public:
  static constexpr size_t kLeast = 16 << 10;
  static constexpr size_t kMost = 256 << 10;
  static constexpr Duration kSlow = 25ms;

  size_t bytes() const { return bytes_; }
  void learn(size_t written, Duration took) {
    bytes_ = took < kSlow ? std::clamp(std::max(2 * written, bytes_ - bytes_ / 4), kLeast, kMost) : kLeast;
  }

 private:
  size_t bytes_ = kLeast;
};

}  // namespace larch::server

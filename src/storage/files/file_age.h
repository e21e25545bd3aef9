#pragma once

#include <algorithm>
#include <filesystem>

#include "base/time.h"

namespace larch::storage {

// How long ago a file was last written.
class FileAge {
 public:
  using Date = std::filesystem::file_time_type;

  FileAge() = default;  // Just now.
  explicit FileAge(Date written) : written_(written) {}

  // By the time of day, which may be wrong by any amount. So it is only for show.
  Duration apparent() const { return std::max<Duration>(Date::clock::now() - written_, 0s); }
  // What this process has seen pass. Only this may delete a file.
  Duration at_least(Instant now) const { return now - known_since_; }

 private:
  Date written_ = Date::clock::now();
  Instant known_since_ = BootClock::now();
};

}  // namespace larch::storage

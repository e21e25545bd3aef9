#include "admin/times.h"

#include <absl/time/time.h>

#include <stdexcept>

namespace larch::admin {

using std::chrono::microseconds;

microseconds wall_time() {
  return std::chrono::floor<microseconds>(std::chrono::system_clock::now().time_since_epoch());
}

std::string format_time(microseconds time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(time.count()), absl::UTCTimeZone());
}

microseconds parse_time(const std::string& text) {
  for (const std::string day : {"%E4Y-%m-%d%ET", "%E4Y-%m-%d "}) {
    for (const char* hour : {"%H:%M:%E*S%Ez", "%H:%M%Ez", "%H:%M:%E*S", "%H:%M"}) {
      if (absl::Time time; absl::ParseTime(day + hour, text, absl::LocalTimeZone(), &time, nullptr))
        return microseconds(absl::ToUnixMicros(time));
    }
  }
  throw std::invalid_argument('"' + text +
                              "\" is not a time such as 2027-01-06T15:04:05Z or '2027-01-06 16:04'");
}

}  // namespace larch::admin

#include "admin/times.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include <ctime>
#include <set>
#include <stdexcept>

namespace larch::admin {

using std::chrono::microseconds;

namespace {

// From the C library, as for `date`. Abseil takes a TZ that names no zone file for UTC.
absl::Duration local_offset(absl::Time time) {
  const time_t seconds = absl::ToTimeT(time);
  std::tm local{};
  tzset();
  localtime_r(&seconds, &local);
  return absl::Seconds(local.tm_gmtoff);
}

absl::Time from_local(const std::string& text, absl::Time as_if_utc) {
  std::set<absl::Time> meanings;
  for (const int days : {-1, 0, 1}) {
    const absl::Duration offset = local_offset(as_if_utc + absl::Hours(24) * days);
    if (local_offset(as_if_utc - offset) == offset) meanings.insert(as_if_utc - offset);
  }
  if (meanings.size() == 1) return *meanings.begin();
  if (meanings.empty())
    throw std::invalid_argument(
        fmt::format("this machine's zone skipped \"{}\" when its clocks changed", text));
  throw std::invalid_argument(fmt::format("\"{}\" came twice in this machine's zone; give {} or {}", text,
                                          format_time(microseconds(absl::ToUnixMicros(*meanings.begin()))),
                                          format_time(microseconds(absl::ToUnixMicros(*meanings.rbegin())))));
}

}  // namespace

microseconds wall_time() {
  return std::chrono::floor<microseconds>(std::chrono::system_clock::now().time_since_epoch());
}

std::string format_time(microseconds time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(time.count()), absl::UTCTimeZone());
}

microseconds parse_time(const std::string& text) {
  for (const std::string day : {"%E4Y-%m-%d%ET", "%E4Y-%m-%d "}) {
    for (const std::string hour : {"%H:%M:%E*S%Ez", "%H:%M%Ez", "%H:%M:%E*S", "%H:%M"}) {
      absl::Time time;
      // Abseil also reads "infinite-past" and "infinite-future", in any format.
      if (!absl::ParseTime(day + hour, text, &time, nullptr) || time == time + absl::Seconds(1)) continue;
      return microseconds(absl::ToUnixMicros(hour.ends_with('z') ? time : from_local(text, time)));
    }
  }
  throw std::invalid_argument('"' + text +
                              "\" is not a time such as 2027-01-06T15:04:05Z or '2027-01-06 16:04'");
}

}  // namespace larch::admin

#pragma once

#include <chrono>
#include <string>

// Times of day as operators write and read them. Each is microseconds since 1970.
namespace larch::admin {

std::chrono::microseconds wall_time();
// Such as 2027-01-06T15:04:05.250000Z.
std::string format_time(std::chrono::microseconds time);
// Takes that form, with a space for the T, an offset for the Z, or no seconds. Without a zone, it is local
// time. Throws std::invalid_argument, also for a local time that came twice or never.
std::chrono::microseconds parse_time(const std::string& text);

}  // namespace larch::admin

#include "storage/log/outside_clocks.h"

#include <ctime>
#include <fstream>

namespace larch::storage {
namespace {

Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

OutsideClocks OutsideClocks::read() {
  const Duration wall = read_clock(CLOCK_REALTIME);
  int64_t seconds = 0;
  std::ifstream("/sys/class/rtc/rtc0/since_epoch") >> seconds;
  const Duration boot = read_clock(CLOCK_BOOTTIME);
  const Duration wall_after = read_clock(CLOCK_REALTIME);
  // If this process was stopped in between, the readings are not of one moment.
  if (wall_after - wall > 1s) return read();
  return {boot, wall_after, std::chrono::seconds(seconds)};
}

bool OutsideClocks::leapt_since(const OutsideClocks& earlier) const {
  const Duration most = lengthened_for_drift(boot - earlier.boot) + kLeap;
  return wall - earlier.wall > most || (earlier.hardware != Duration{} && hardware - earlier.hardware > most);
}

}  // namespace larch::storage

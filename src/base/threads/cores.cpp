#include "base/threads/cores.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <ctime>
#include <fstream>
#include <string>

#include "base/control_groups.h"

namespace larch {
namespace {

namespace fs = std::filesystem;

// Without a quota, version 2 says "max" and version 1 says -1.
std::optional<size_t> cores_of_group(const fs::path& folder) {
  int64_t quota = 0;
  int64_t period = 0;
  if (!(std::ifstream(folder / "cpu.max") >> quota >> period)) {
    std::ifstream(folder / "cpu.cfs_quota_us") >> quota;
    std::ifstream(folder / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? std::optional<size_t>(quota / period) : std::nullopt;
}

}  // namespace

std::optional<size_t> cores_in_quota(const fs::path& root) {
  std::optional<size_t> fewest;
  for (const fs::path& folder : control_groups("cpu", root)) {
    const std::optional<size_t> cores = cores_of_group(folder);
    if (cores && (!fewest || *cores < *fewest)) fewest = cores;
  }
  return fewest;
}

size_t usable_cores() {
  static const std::optional<size_t> kQuota = cores_in_quota();
  cpu_set_t cores;
  const size_t allowed = sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
  return std::min(allowed, kQuota.value_or(allowed));
}

Duration processor_time_of_thread() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

Duration stolen_time(const std::filesystem::path& root) {
  constexpr int kFieldsBeforeSteal = 8;
  std::ifstream stat(root / "proc/stat");
  std::string skipped;
  for (int field = 0; field < kFieldsBeforeSteal; ++field) stat >> skipped;
  int64_t ticks = 0;
  stat >> ticks;
  return ticks * (Duration(1s) / sysconf(_SC_CLK_TCK));
}

}  // namespace larch

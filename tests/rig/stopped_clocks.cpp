// For LD_PRELOAD. Shows a process the clocks of a guest whose hypervisor has paused it.
//   RIG_CLOCKS  A file of two int64s: the nanoseconds that the boot clock and the wall clock have missed.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

constexpr int64_t kSecond = 1'000'000'000;

struct Missed {
  std::atomic<int64_t> boot;
  std::atomic<int64_t> wall;
};

const Missed& missed() {
  static const void* const kMapped = mmap(nullptr, sizeof(Missed), PROT_READ, MAP_SHARED,
                                          open(std::getenv("RIG_CLOCKS"), O_RDONLY | O_CLOEXEC), 0);
  return *static_cast<const Missed*>(kMapped);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  if (clock != CLOCK_BOOTTIME && clock != CLOCK_REALTIME)
    return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  const std::atomic<int64_t>& behind = clock == CLOCK_BOOTTIME ? missed().boot : missed().wall;
  // A pause may fall between any two of these steps.
  for (;;) {
    const int64_t before = behind;
    syscall(SYS_clock_gettime, clock, time);
    if (behind != before) continue;
    const int64_t shown = time->tv_sec * kSecond + time->tv_nsec - before;
    *time = {shown / kSecond, shown % kSecond};
    return 0;
  }
}

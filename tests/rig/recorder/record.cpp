#include "record.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>
#include <stdexcept>

namespace rig {
namespace {

// Asks the kernel itself, since the rig may show this process the clocks of a paused guest.
int64_t microseconds(clockid_t clock) {
  timespec time{};
  syscall(SYS_clock_gettime, clock, &time);
  return time.tv_sec * 1'000'000 + time.tv_nsec / 1000;
}

std::string first_word(const char* path) {
  std::string word;
  std::ifstream(path) >> word;
  return word;
}

}  // namespace

Record::Record(const std::string& path, const std::string& agents)
    : boot_time_(microseconds(CLOCK_REALTIME) - microseconds(CLOCK_BOOTTIME)), file_(path) {
  file_ << "clock " << first_word("/proc/sys/kernel/hostname") << '/'
        << first_word("/proc/sys/kernel/random/boot_id") << ' ' << boot_time_ << "\nagents " << agents
        << '\n';
  flush();
}

int64_t Record::now() const { return boot_time_ + microseconds(CLOCK_BOOTTIME); }

void Record::add(int64_t time, int session, const std::string& event) {
  const std::scoped_lock lock(mutex_);
  file_ << time - boot_time_ << ' ' << session << ' ' << event << '\n';
}

void Record::flush() {
  const std::scoped_lock lock(mutex_);
  if (!file_.flush()) throw std::runtime_error("cannot write the record");
}

}  // namespace rig

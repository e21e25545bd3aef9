#include "base/threads/effort.h"

#include <sys/resource.h>

namespace larch {
namespace {

constexpr Duration kTimePerSector = 5us;

Duration span_of(timeval time) { return time.tv_sec * 1s + time.tv_usec * 1us; }

}  // namespace

Duration thread_effort() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return span_of(usage.ru_utime) + span_of(usage.ru_stime) + usage.ru_inblock * kTimePerSector;
}

}  // namespace larch

#include "base/workers.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

namespace larch {

void adopt_thread(const WorkerOptions& options) {
  pthread_setname_np(pthread_self(), options.name.c_str());
  const auto thread = static_cast<id_t>(gettid());
  setpriority(PRIO_PROCESS, thread, getpriority(PRIO_PROCESS, thread) + options.niceness);
}

}  // namespace larch

#include "base/threads/workers.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

namespace larch {
namespace {

WorkerOptions one_at_a_time(WorkerOptions options) {
  options.batch = 1;
  return options;
}

}  // namespace

void adopt_thread(const WorkerOptions& options) {
  pthread_setname_np(pthread_self(), options.name.c_str());
  const auto thread = static_cast<id_t>(gettid());
  setpriority(PRIO_PROCESS, thread, getpriority(PRIO_PROCESS, thread) + options.niceness);
}

Chores::Chores(WorkerOptions options)
    : Workers(one_at_a_time(std::move(options)), [](std::vector<Task>& tasks) { tasks.front()(); }) {}

}  // namespace larch

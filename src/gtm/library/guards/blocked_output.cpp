#include "gtm/library/guards/blocked_output.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "gtm/library/engine/signals.h"
#include "gtm/library/runs/courier.h"

namespace larch::gtm {
namespace {

constexpr size_t kSureRoom = 64;  // In a terminal or a pipe that has any.

Process* process = nullptr;
decltype(&::write) blocking_write = nullptr;

// The engine goes on after a partial write.
ssize_t write_output(int descriptor, const void* bytes, size_t size) {
  if (process->is_asking_for_lock()) {
    const SignalsPostponed postponed;
    pollfd wish{.fd = descriptor, .events = POLLOUT};
    if (::poll(&wish, 1, 0) != 1) process->withdraw_lock();
    size = std::min(size, kSureRoom);
  }
  if (descriptor <= STDERR_FILENO && !courier::await_all()) {
    errno = EINTR;
    return -1;
  }
  return blocking_write(descriptor, bytes, size);
}

}  // namespace

void guard_blocked_output(Process& this_process) {
  process = &this_process;
  blocking_write = process->engine().redirect("write", write_output);
  process->engine().before("fork", [](Call&) {
    while (!courier::await_all() && !is_told_to_stop()) continue;
  });
}

}  // namespace larch::gtm

#include "gtm/library/guards/blocked_output.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>

#include "gtm/library/engine/signals.h"

namespace larch::gtm {
namespace {

constexpr size_t kSureRoom = 64;  // In a terminal or a pipe that has any.

Process* process = nullptr;
decltype(&::write) next_write = nullptr;

// The engine goes on after a partial write.
ssize_t write_bytes(int descriptor, const void* bytes, size_t size) {
  if (process->is_asking_for_lock()) {
    const SignalsPostponed postponed;
    pollfd wish{.fd = descriptor, .events = POLLOUT};
    if (::poll(&wish, 1, 0) != 1) process->withdraw_lock();
    size = std::min(size, kSureRoom);
  }
  return next_write(descriptor, bytes, size);
}

}  // namespace

void guard_blocked_output(Process& this_process) {
  process = &this_process;
  next_write = process->engine().redirect("write", write_bytes);
}

}  // namespace larch::gtm

#include "gtm/library/runs/courier.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <csignal>

#include "base/check.h"
#include "gtm/library/engine/signals.h"
#include "net/descriptor.h"

extern "C" const char larch_courier_program[], larch_courier_program_end[];

namespace larch::gtm::courier {
namespace {

constexpr int kNextLookMs = 10;

struct Errand {
  pid_t child = 0;  // Until it is reaped.
  int link = -1;
  int device = -1;
  size_t size = 0;
  size_t done = 0;  // Once it is reaped.
};
// One for held output, and one for the engine's own flush behind it.
std::array<Errand, 2> errands;

// Negative if a signal has broken the wait.
int await_end(const Errand& errand, int milliseconds) {
  pollfd wish{.fd = errand.link};
  return errand.child == 0 ? 1 : ::poll(&wish, 1, milliseconds);
}

void reap(Errand& errand) {
  if (errand.child == 0) return;
  while (::waitpid(errand.child, nullptr, 0) < 0 && errno == EINTR) continue;
  int echoed = 0;
  ::ioctl(errand.link, FIONREAD, &echoed);
  errand.done = echoed;
  LARCH_CHECK(errand.done <= errand.size);
  ::close(errand.link);
  errand.child = 0;
}

bool is_stuck(const Errand& errand) {
  pollfd wish{.fd = errand.device, .events = POLLOUT};
  return (is_told_to_stop() || ::isatty(wish.fd) == 1) && ::poll(&wish, 1, 0) == 0;
}

struct Launch {
  int program;
  int link;
  int device;
  int earlier;
};

// It shares the parent's memory, so it only asks the kernel.
int become_courier(void* argument) {
  const Launch& launch = *static_cast<const Launch*>(argument);
  std::array<char*, 2> arguments{const_cast<char*>("larch-courier")};
  ::setpgid(0, 0);  // A shell kills a whole group.
  ::dup2(launch.device, STDOUT_FILENO);
  ::dup2(launch.link, STDIN_FILENO);
  launch.earlier < 0 ? ::close(STDERR_FILENO) : ::dup2(launch.earlier, STDERR_FILENO);
  ::fexecve(launch.program, arguments.data(), &arguments.back());
  return EXIT_FAILURE;
}

// Linux ends all that share the memory of a process that it kills for want of memory. A fork's cost would
// grow with the process, so the child runs a program of its own. Zero if there is no child.
pid_t start(int link, int device, int earlier) {
  alignas(16) static std::array<char, 64 << 10> stack;
  const net::Descriptor program(::memfd_create("larch-courier", MFD_CLOEXEC));
  const ssize_t size = larch_courier_program_end - larch_courier_program;
  std::array<int, 2> ends{};  // The child's closes once it has memory of its own.
  if (::write(program.get(), larch_courier_program, size) != size || ::pipe2(ends.data(), O_CLOEXEC) != 0)
    return 0;
  const net::Descriptor watched(ends[0]);
  Launch launch{program.get(), link, device, earlier};
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  // A vfork would never return if the child were stopped.
  const pid_t child = ::clone(become_courier, stack.end(), CLONE_VM | SIGCHLD, &launch);
  ::close(ends[1]);
  for (pollfd wish{.fd = watched.get()}; child > 0 && ::poll(&wish, 1, kNextLookMs) <= 0;)
    ::kill(child, SIGCONT);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return std::max(child, 0);
}

}  // namespace

bool are_any_at_work() {
  bool are_any = false;
  for (Errand& errand : errands) {
    if (await_end(errand, 0) > 0) reap(errand);
    are_any |= errand.child != 0;
  }
  return are_any;
}

std::string_view carry(int descriptor, std::string_view bytes) {
  const bool is_second = are_any_at_work();
  Errand& errand = errands[is_second ? 1 : 0];
  std::array<int, 2> ends{};
  if (errand.child != 0 || bytes.size() > PIPE_BUF ||
      ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return bytes;
  errand = {.link = ends[0], .device = descriptor, .size = bytes.size()};
  if (::write(errand.link, bytes.data(), bytes.size()) == std::ssize(bytes) &&
      ::shutdown(errand.link, SHUT_WR) == 0)
    errand.child = start(ends[1], descriptor, is_second ? errands[0].link : -1);
  ::close(ends[1]);
  if (errand.child == 0) ::close(errand.link);
  while (await_end(errand, 0) <= 0 && !is_stuck(errand)) {
    ::kill(errand.child, SIGCONT);
    await_end(errand, kNextLookMs);
  }
  are_any_at_work();
  return errand.child != 0 ? std::string_view() : bytes.substr(errand.done);
}

bool await_all() {
  if (!std::ranges::all_of(errands, [](const Errand& errand) { return await_end(errand, -1) > 0; }))
    return false;
  const SignalsPostponed postponed;
  return !are_any_at_work();  // The engine's wait() must not find one.
}

}  // namespace larch::gtm::courier

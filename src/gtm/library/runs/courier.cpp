#include "gtm/library/runs/courier.h"

#include <linux/futex.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <csignal>

#include "gtm/library/engine/signals.h"

namespace larch::gtm::courier {
namespace {

constexpr int kGo = SIGUSR1;
constexpr timespec kNextLook{.tv_nsec = 10'000'000};
constexpr timespec kNextLookAtParent{.tv_nsec = 200'000'000};

struct Errand {
  pid_t parent;
  pid_t child;             // Until it is reaped.
  volatile pid_t at_work;  // The kernel clears it.
  std::atomic<bool> is_released;
  std::atomic<size_t> done;
  const Errand* after;
  int descriptor;
  size_t size;
  std::array<char, PIPE_BUF> bytes;
  alignas(16) std::array<char, 16 << 10> stack;
};
// One for held output, and one for the engine's own flush behind it.
std::array<Errand, 2> errands;
Errand* last = errands.data();

// A courier shares errno with the engine's thread, so it can't use libc.
template <class First = long, class Second = long, class Third = long, class Fourth = long>
long kernel(long number, First first = {}, Second second = {}, Third third = {}, Fourth fourth = {}) {
  asm volatile("mov %4, %%r10; syscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third), "r"(fourth)
               : "rcx", "r10", "r11", "memory");
  return number;
}

// False if a signal came.
bool wait_a_little(const Errand& errand) {
  const pid_t child = errand.at_work;
  return child == 0 || kernel(SYS_futex, &errand.at_work, FUTEX_WAIT, child, &kNextLook) != -EINTR;
}

int run(void* argument) {
  Errand& errand = *static_cast<Errand*>(argument);
  kernel(SYS_prctl, PR_SET_NAME, "larch-courier");
  // Or the agent, and the readers of pipes, would see the parent's end only at this one's.
  kernel(SYS_close_range, errand.descriptor + 1, INT_MAX);
  kernel(SYS_setpgid);  // A shell kills a whole group.
  kernel(SYS_prctl, PR_SET_PDEATHSIG, long{kGo});
  const uint64_t wanted = uint64_t{1} << (kGo - 1);
  // Anybody may send that signal, so it only wakes.
  while (!errand.is_released && kernel(SYS_getppid) == errand.parent)
    kernel(SYS_rt_sigtimedwait, &wanted, 0L, &kNextLookAtParent, sizeof wanted);
  while (errand.after != nullptr && errand.after->at_work != 0) wait_a_little(*errand.after);
  for (auto& done = errand.done; done < errand.size;) {
    const long count = kernel(SYS_write, errand.descriptor, &errand.bytes[done], errand.size - done);
    if (count <= 0 && count != -EINTR && count != -EAGAIN) break;
    done += std::max(count, 0L);
    pollfd wish{.fd = errand.descriptor, .events = POLLOUT};
    if (count < 0) kernel(SYS_poll, &wish, 1, -1);
  }
  return 0;
}

void reap(Errand& errand) {
  if (errand.child == 0) return;
  while (errand.parent == ::getpid() && kernel(SYS_wait4, errand.child, 0L, __WCLONE) == -EINTR) continue;
  errand.child = 0;
  errand.at_work = 0;
}

bool is_stuck(const Errand& errand) {
  pollfd wish{.fd = errand.descriptor, .events = POLLOUT};
  return (is_told_to_stop() || ::isatty(wish.fd) == 1) && ::poll(&wish, 1, 0) == 0;
}

}  // namespace

bool are_any_at_work() {
  bool are_any = false;
  for (Errand& errand : errands) {
    if (errand.at_work == 0 || errand.parent != ::getpid()) reap(errand);
    are_any |= errand.child != 0;
  }
  return are_any;
}

bool hire(int descriptor, std::string_view bytes) {
  const bool is_second = are_any_at_work();
  Errand& errand = errands[is_second ? 1 : 0];
  if (errand.child != 0 || bytes.size() > errand.bytes.size()) return false;
  errand.parent = ::getpid();
  errand.after = is_second ? errands.data() : nullptr;
  errand.is_released = false;
  errand.done = 0;
  errand.descriptor = descriptor;
  errand.size = bytes.copy(errand.bytes.data(), bytes.size());
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  // With no signal at its end, no plain wait() finds it.
  errand.child =
      std::max(0, ::clone(run, errand.stack.end(), CLONE_VM | CLONE_PARENT_SETTID | CLONE_CHILD_CLEARTID,
                          &errand, &errand.at_work, nullptr, &errand.at_work));
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  last = &errand;
  return errand.child != 0;
}

std::string_view release() {
  last->is_released = true;
  if (last->at_work != 0) ::kill(last->child, kGo);
  for (; last->at_work != 0 && !is_stuck(*last); wait_a_little(*last)) ::kill(last->child, SIGCONT);
  are_any_at_work();
  if (last->at_work != 0) return {};
  return std::string_view(last->bytes.data(), last->size).substr(last->done);
}

void dismiss() {
  if (last->at_work != 0) ::kill(last->child, SIGKILL);
  reap(*last);
}

bool await_all() {
  for (const Errand& errand : errands) {
    while (errand.at_work != 0 && errand.parent == ::getpid()) {
      if (!wait_a_little(errand)) return false;
    }
  }
  return true;
}

}  // namespace larch::gtm::courier

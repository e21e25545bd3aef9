// For LD_PRELOAD into a GT.M program. Around each use of a socket it may seem to lose its core for a while,
// as on a busy machine: it stays runnable, and does nothing.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <random>

namespace {

void maybe_stall() {
  static std::minstd_rand random(getpid());
  if (random() % 3 != 0) return;
  const auto until = std::chrono::steady_clock::now() + std::chrono::milliseconds(random() % 50);
  while (std::chrono::steady_clock::now() < until) {
  }
}

template <class... Arguments>
ssize_t between_stalls(Arguments... arguments) {
  maybe_stall();
  const ssize_t outcome = syscall(arguments...);
  maybe_stall();
  return outcome;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

ssize_t send(int socket, const void* bytes, size_t size, int flags) {
  return between_stalls(SYS_sendto, socket, bytes, size, flags, nullptr, 0);
}
ssize_t recv(int socket, void* bytes, size_t size, int flags) {
  return between_stalls(SYS_recvfrom, socket, bytes, size, flags, nullptr, nullptr);
}
ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  return between_stalls(SYS_sendmsg, socket, message, flags);
}
ssize_t recvmsg(int socket, msghdr* message, int flags) {
  return between_stalls(SYS_recvmsg, socket, message, flags);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

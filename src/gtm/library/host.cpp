#include "gtm/library/host.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <thread>

#include "gtm/library/engine/signals.h"

namespace larch::gtm {
namespace {

bool has_room(int descriptor, int milliseconds, short unless = 0) {
  pollfd wish{.fd = descriptor, .events = static_cast<short>(POLLOUT | unless)};
  return ::poll(&wish, 1, milliseconds) == 1 && wish.revents == POLLOUT;
}

bool is_link(int descriptor, const struct stat& status) {
  return S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode) || ::isatty(descriptor) == 1;
}

int socket_option(int socket, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  ::getsockopt(socket, SOL_SOCKET, name, &value, &size);
  return value;
}

// Datagrams must not be joined. Only a send shows that a local socket's peer has stopped reading.
bool takes_more(int descriptor, const struct stat& status) {
  if (!is_link(descriptor, status) || !has_room(descriptor, 0)) return false;
  return !S_ISSOCK(status.st_mode) || (socket_option(descriptor, SO_TYPE) == SOCK_STREAM &&
                                       ::send(descriptor, "", 0, MSG_NOSIGNAL | MSG_DONTWAIT) == 0);
}

}  // namespace

Duration wall_clock() { return std::chrono::system_clock::now().time_since_epoch(); }

Duration processor_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

Duration time_to_alarm() {
  itimerval alarm{};
  ::getitimer(ITIMER_REAL, &alarm);
  return alarm.it_value.tv_sec * 1s + alarm.it_value.tv_usec * 1us;
}

void sleep_for(Duration span) { std::this_thread::sleep_for(span); }

// A file that the program has opened may be its log, which must be written before the commit. One that only
// stands for a terminal needs room, so that the write can't fail later.
bool can_hold_output(int descriptor) {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) return false;
  if (S_ISREG(status.st_mode))
    return descriptor <= STDERR_FILENO &&
           ::fallocate(descriptor, FALLOC_FL_KEEP_SIZE, status.st_size, PIPE_BUF) == 0;
  return takes_more(descriptor, status);
}

// Any more might have blocked the program's write, and then failed it. A device that has room takes PIPE_BUF.
size_t room_in_link(int descriptor) {
  constexpr int kMostInLink = 64 << 10;
  struct stat status {};
  if (::fstat(descriptor, &status) != 0 || !takes_more(descriptor, status) || has_peer_finished(descriptor))
    return 0;
  if (S_ISSOCK(status.st_mode)) {
    // A local socket's write says whether the peer will get it, so that is no slow link.
    if (socket_option(descriptor, SO_DOMAIN) == AF_UNIX) return 0;
    // A third of its buffer is free, and some of that goes on headers.
    return std::min(socket_option(descriptor, SO_SNDBUF) / 4, kMostInLink);
  }
  int bytes = 0;
  const bool is_empty_pipe =
      S_ISFIFO(status.st_mode) && ::ioctl(descriptor, FIONREAD, &bytes) == 0 && bytes == 0;
  return is_empty_pipe ? std::clamp(::fcntl(descriptor, F_GETPIPE_SZ), 0, kMostInLink) : PIPE_BUF;
}

bool is_link(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 && is_link(descriptor, status);
}

bool is_terminal(int descriptor) { return ::isatty(descriptor) == 1; }

bool has_peer_finished(int descriptor) {
  pollfd wish{.fd = descriptor, .events = POLLRDHUP};
  return ::poll(&wish, 1, 0) == 1;
}

bool is_full(int descriptor) {
  pollfd wish{.fd = descriptor, .events = POLLOUT};
  return ::poll(&wish, 1, 0) == 0;
}

bool write_fully(int descriptor, std::string_view bytes) {
  constexpr int kMilliseconds = 100;
  while (!bytes.empty()) {
    if (const ssize_t count = ::write(descriptor, bytes.data(), bytes.size()); count > 0) {
      bytes.remove_prefix(count);
      if (is_told_to_stop() && is_full(descriptor)) break;
    } else if ((errno != EINTR && errno != EAGAIN) || is_told_to_stop()) {
      break;
    } else {
      has_room(descriptor, kMilliseconds);
    }
  }
  return bytes.empty();
}

}  // namespace larch::gtm

// The program of runs/courier.h, which the library carries inside it. It starts with every signal blocked.
#include <errno.h>
#include <limits.h>
#include <poll.h>
#include <sys/prctl.h>
#include <unistd.h>

enum { kParent, kDevice, kEarlierCourier };

int main(void) {
  prctl(PR_SET_NAME, "larch-courier");
  // Or the agent, and the readers of pipes, would see the parent's end only at this one's.
  closefrom(kEarlierCourier + 1);

  char bytes[PIPE_BUF + 1];
  ssize_t size = 0;
  for (ssize_t count = 0; (count = read(kParent, bytes + size, sizeof bytes - size)) > 0;) size += count;
  poll(&(struct pollfd){.fd = kEarlierCourier}, 1, -1);

  for (ssize_t done = 0; done < size;) {
    const ssize_t count = write(kDevice, bytes + done, size - done);
    if (count > 0) {
      // From this echo the parent knows what is left, if this one is killed.
      (void)!write(kParent, bytes + done, count);
      done += count;
    } else if (errno == EAGAIN) {
      poll(&(struct pollfd){.fd = kDevice, .events = POLLOUT}, 1, -1);
    } else {
      return 1;
    }
  }
  return 0;
}

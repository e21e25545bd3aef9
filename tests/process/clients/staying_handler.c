// Keeps a thread in a signal's handler that lands in the middle of a call. Dies of SIGALRM if another session
// of its client then gets no answer.

#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "larch.h"

static _Thread_local int armed;
static sem_t signalled;

// The library reads its clock inside the call, so the signal lands there on every run.
int clock_gettime(clockid_t clock, struct timespec* time) {
  if (armed) {
    armed = 0;
    sem_post(&signalled);
    raise(SIGUSR1);
  }
  return (int)syscall(SYS_clock_gettime, clock, time);
}

static void* make_a_call(void* session) {
  armed = 1;
  larch_session_state(session);
  return NULL;
}

static void stay(int number) {
  (void)number;
  for (;;) pause();
}

int main(void) {
  if (signal(SIGUSR1, stay) == SIG_ERR || sem_init(&signalled, 0, 0) != 0) return 2;
  larch_client* client = larch_client_open(NULL);
  larch_session* other = larch_session_open(client, LARCH_FOREVER);
  if (larch_wait(larch_ping(other)) != LARCH_OK) return 2;
  pthread_t caller;
  pthread_create(&caller, NULL, make_a_call, larch_session_open(client, LARCH_FOREVER));
  sem_wait(&signalled);
  alarm(10);
  _exit(larch_wait(larch_ping(other)) == LARCH_OK ? 0 : 2);
}

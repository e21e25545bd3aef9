// Keeps a thread in a signal's handler that lands in the middle of the named kind of call. Dies of SIGALRM if
// another session of its client then gets no answer.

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

static const char* kind;

static void* make_a_call(void* session) {
  const larch_ref read = LARCH_REF(larch_text("READ")), written = LARCH_REF(larch_text("WRITTEN"));
  for (bool cached = false; !cached;) {
    larch_call* get = larch_get(session, read);
    cached = larch_ready(get);
    larch_finish(get);
  }
  larch_session* scope = larch_deferring(session);
  armed = 1;
  if (strcmp(kind, "state") == 0) larch_session_state(session);
  if (strcmp(kind, "cached") == 0) larch_finish(larch_get(session, read));
  if (strcmp(kind, "deferred") == 0) larch_finish(larch_set(scope, written, larch_text("")));
  if (strcmp(kind, "awaited") == 0) larch_finish(larch_set(session, written, larch_text("")));
  _exit(3);
}

static void stay(int number) {
  (void)number;
  for (;;) pause();
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  kind = argv[1];
  if (signal(SIGUSR1, stay) == SIG_ERR || sem_init(&signalled, 0, 0) != 0) return 2;
  larch_client* client = larch_client_open(NULL);
  larch_session* other = larch_session_open(client, LARCH_FOREVER);
  if (larch_wait(larch_ping(other)) != LARCH_OK) return 2;
  alarm(60);
  pthread_t caller;
  pthread_create(&caller, NULL, make_a_call, larch_session_open(client, LARCH_FOREVER));
  sem_wait(&signalled);
  // The copy that the other thread may be reading must hide no write.
  const larch_ref read = LARCH_REF(larch_text("READ"));
  for (int round = 0; round < 3; ++round) {
    larch_call *sum = larch_increment(other, read, larch_text("1")), *get = larch_get(other, read);
    if (larch_wait(get) != LARCH_OK || strcmp(larch_value(get).data, larch_value(sum).data) != 0) _exit(2);
  }
  _exit(0);
}

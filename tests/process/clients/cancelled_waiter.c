// Cancels a thread that waits for a lock, or keeps it in a signal's handler, as the argument says. Exits 1 if
// another session of its client then gets no answer.

#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>

#include "larch.h"

static larch_status take(larch_session* session) {
  const larch_ref name = LARCH_REF(larch_text("BUSY"));
  return larch_wait(larch_lock(session, &name, 1, LARCH_EXCLUSIVE, LARCH_FOREVER));
}

static void* wait_in_vain(void* session) {
  larch_wait(larch_ping(session));  // The client's thread then leaves its work to a lone caller.
  take(session);
  return NULL;
}

static void stay(int number) {
  (void)number;
  for (;;) pause();
}

int main(int argc, char** argv) {
  if (argc != 2 || signal(SIGUSR1, stay) == SIG_ERR) return 2;
  larch_client* client = larch_client_open(NULL);
  larch_session* holder = larch_session_open(client, LARCH_FOREVER);
  if (take(holder) != LARCH_OK) return 2;
  for (int turn = 0; turn < 10; ++turn) {
    pthread_t waiter;
    pthread_create(&waiter, NULL, wait_in_vain, larch_session_open(client, LARCH_FOREVER));
    usleep(500000);
    if (strcmp(argv[1], "signal") == 0) {
      pthread_kill(waiter, SIGUSR1);
      usleep(100000);
    } else {
      pthread_cancel(waiter);
      pthread_join(waiter, NULL);
    }
    if (!larch_poll(larch_ping(holder), 8000)) _exit(1);
  }
  _exit(0);
}

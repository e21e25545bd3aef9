// Cancels a thread that waits for a lock, and exits 1 if another session of its client then gets no answer.

#include <pthread.h>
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

int main(void) {
  larch_client* client = larch_client_open(NULL);
  larch_session* holder = larch_session_open(client, LARCH_FOREVER);
  if (take(holder) != LARCH_OK) return 2;
  for (int turn = 0; turn < 10; ++turn) {
    pthread_t waiter;
    pthread_create(&waiter, NULL, wait_in_vain, larch_session_open(client, LARCH_FOREVER));
    usleep(500000);
    pthread_cancel(waiter);
    pthread_join(waiter, NULL);
    if (!larch_poll(larch_ping(holder), 8000)) _exit(1);
  }
  _exit(0);
}

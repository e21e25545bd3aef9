// A thread opens and frees a client and a session with a cancel pending. Exits 1 if that ends it early.

#include <pthread.h>
#include <stddef.h>

#include "larch.h"

static void* work(void* finished) {
  larch_client* client = larch_client_open(NULL);
  larch_session* session = larch_session_open(client, LARCH_FOREVER);
  if (larch_wait(larch_ping(session)) != LARCH_OK) return NULL;
  pthread_cancel(pthread_self());
  larch_session_free(larch_session_open(client, LARCH_FOREVER));
  larch_session_free(session);
  larch_client_free(client);
  larch_client_free(larch_client_open(NULL));
  return finished;
}

int main(void) {
  pthread_t worker;
  void* result = NULL;
  pthread_create(&worker, NULL, work, &worker);
  pthread_join(worker, &result);
  return result == &worker ? 0 : 1;
}

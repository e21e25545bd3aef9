#include "gtm/library/guards/last_thread.h"

#include <pthread.h>
#include <unistd.h>

#include <cstdlib>
#include <thread>

#include "base/time.h"
#include "client/loop/exits.h"
#include "client/loop/undisturbed.h"

namespace larch::gtm {
namespace {

// A listing can miss a thread while another ends, so it takes two in a row.
void* watch(void* /*none*/) {
  ::pthread_setname_np(::pthread_self(), client::kThreadName);
  for (int alone = 0; alone < 2; alone = client::may_have_program_thread() ? 0 : alone + 1)
    std::this_thread::sleep_for(250ms);
  std::exit(EXIT_SUCCESS);  // NOLINT(concurrency-mt-unsafe)
}

void on_end_of_thread(void* /*mark*/) {
  const client::SignalsHeld unsignalled;
  pthread_t watcher{};
  if (::pthread_create(&watcher, nullptr, watch, nullptr) == 0) ::pthread_detach(watcher);
}

}  // namespace

void guard_last_thread() {
  static pthread_key_t key;
  if (::pthread_key_create(&key, on_end_of_thread) == 0) ::pthread_setspecific(key, &key);
}

}  // namespace larch::gtm

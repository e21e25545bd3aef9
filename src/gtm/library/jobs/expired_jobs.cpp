#include "gtm/library/jobs/expired_jobs.h"

#include <mutex>
#include <thread>

#include "tree/job_locks.h"

namespace larch::gtm {
namespace {

struct Listing {
  std::mutex mutex;
  std::optional<Client> client;  // None before the job has a number, and after its end.
  uint32_t job = 0;
  std::optional<Session> session;
};
Listing& listing = *new Listing;  // The engine runs on after static objects have been destroyed.

void take_number_again() try {
  std::unique_lock guard(listing.mutex);
  if (!listing.client) return;
  Session session = listing.session.emplace(listing.client->start_session({.on_state = on_session_state,
                                                                           .reports_on_loop = true,
                                                                           .shows_warnings = false,
                                                                           .has_one_holder = true}));
  session.set_label("expired");
  guard.unlock();
  session.execute(Lock{{job_lock(listing.job)}});
} catch (const Error&) {
  return;  // That session has ended too.
}

}  // namespace

void list_after_expiry(Client client, uint32_t job) {
  const std::lock_guard guard(listing.mutex);
  listing.client = std::move(client);
  listing.job = job;
}

// The engine's thread may be in a READ for days. A new one blocks every signal, as the client's does.
void on_session_state(SessionState state) try {
  if (state == SessionState::expired) std::thread(take_number_again).detach();
} catch (const std::system_error&) {
  return;  // It stays unlisted.
}

void unlist_expired_job() {
  const std::lock_guard guard(listing.mutex);
  listing.client.reset();
  if (!listing.session) return;
  listing.session->cancel_lock();
  (void)listing.session->start(Command(CloseSession{})).take(1s);
}

}  // namespace larch::gtm

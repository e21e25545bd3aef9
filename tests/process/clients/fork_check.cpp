// Forks while it has a session, a lock, a walk and a call, which the child tries to use and then destroys.

#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "base/check.h"
#include "capi/larch.h"
#include "client/client.h"
#include "client/walk.h"
#include "net/loop.h"

namespace larch {
namespace {

template <class Use>
bool is_refused(const Use& use) {
  try {
    use();
    return false;
  } catch (const Error& error) {
    return error.status() == Status::invalid && std::string_view(error.what()).ends_with("after a fork");
  }
}

// Returns true in the child, and false in the parent once the child has ended well.
bool fork_and_wait() {
  const pid_t child = ::fork();
  int status = 0;
  LARCH_CHECK(child == 0 || (::waitpid(child, &status, 0) == child && status == 0));
  return child == 0;
}

bool fork_with_loop() {
  net::Loop loop;
  AsyncClient client(loop, {});
  const auto session = client.open();
  const auto increment = [&] {
    Result sum;
    session->execute(Increment{Key::of("Looped")}, [&](Result result) {
      sum = std::move(result);
      loop.stop();
    });
    loop.run();
    return sum.value;
  };
  LARCH_CHECK(increment() == "1");
  session->execute(Lock{{Key::of("Looped")}}, nullptr);
  for (int number = 0; number < 9; ++number) session->execute(Set{Key::of("Paged", number), "1"}, nullptr);
  AsyncWalk walk(*session, {.root = Key::of("Paged"), .limit = 1});
  walk.next([&](const Result& /*page*/) { loop.stop(); });
  loop.run();
  const bool in_child = fork_and_wait();
  if (in_child) {
    Command covered = Lock{{Key::of("Looped")}};
    LARCH_CHECK(is_refused([&] { session->try_execute(covered, Deferral::yes); }));
    LARCH_CHECK(is_refused([&] { session->try_read(Get{Key::of("Looped")}); }));
    LARCH_CHECK(is_refused([&] { session->execute(Set{Key::of("Wrong"), "1"}, nullptr); }));
    LARCH_CHECK(is_refused([&] { session->state(); }));
  }
  std::this_thread::sleep_for(10ms);  // So that the loop's next turn would touch the rings.
  LARCH_CHECK(in_child ? is_refused(increment) && is_refused([&] { client.open(); }) : increment() == "2");
  return in_child;
}

void fork_with_threads() {
  Client client;
  Session session = client.open();
  for (int number = 0; number < 3; ++number) session.set(Key::of("Walked", number), "1");
  const ScopedLock lock = session.scoped_lock({Key::of("A")});
  Walk walk = session.walk({.root = Key::of("Walked"), .limit = 1});
  LARCH_CHECK(walk.next_page().has_value());
  Ticket ticket = session.start(Command(Update(Increment{Key::of("N")})));
  larch_client* const c_client = larch_client_open(nullptr);
  larch_session* const c_session = larch_session_open(c_client, LARCH_FOREVER);
  larch_call* const c_call = larch_ping(c_session);

  if (fork_and_wait()) {
    LARCH_CHECK(is_refused([&] { session.set(Key::of("Wrong"), "1"); }));
    LARCH_CHECK(is_refused([&] { session.get(Key::of("Walked", 1)); }));
    LARCH_CHECK(is_refused([&] { session.submit(Command(UnlockAll{}), {}); }));
    LARCH_CHECK(is_refused([&] { session.close(); }));
    LARCH_CHECK(is_refused([&] { client.open(); }));
    LARCH_CHECK(is_refused([&] { walk.next(); }));
    LARCH_CHECK(is_refused([&] { ticket.take({}); }));
    LARCH_CHECK(larch_finish(larch_close(c_session)) == LARCH_INVALID);
    LARCH_CHECK(larch_finish(c_call) == LARCH_OUTCOME_UNKNOWN);
    Client().open().set(Key::of("Child"), "1");
  } else {
    LARCH_CHECK(ticket.take({}).value().value == "1");
    LARCH_CHECK(walk.next() != nullptr && walk.next() != nullptr && walk.next() == nullptr);
    LARCH_CHECK(!client.open().lock({Key::of("A")}, 0ms));
    LARCH_CHECK(larch_finish(c_call) == LARCH_OK && larch_finish(larch_close(c_session)) == LARCH_OK);
  }
  larch_session_free(c_session);
  larch_client_free(c_client);
}

}  // namespace
}  // namespace larch

int main() {
  if (!larch::fork_with_loop()) larch::fork_with_threads();
}

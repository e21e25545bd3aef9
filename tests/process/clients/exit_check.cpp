// Exits, in the way that its argument names, while callbacks that use a static object are still coming.

#include <pthread.h>

#include <atomic>
#include <cstdlib>
#include <future>
#include <thread>

#include "capi/larch.h"
#include "client/client.h"

namespace larch {
namespace {

std::atomic<bool> tally_destroyed = false;
std::atomic<int> callbacks = 0;
Duration rest_of_exit = 300ms;
bool exit_joins = false;

struct Tally {
  ~Tally() {
    tally_destroyed = true;
    marks = {};
    const auto rest = [] { std::this_thread::sleep_for(rest_of_exit); };
    exit_joins ? std::thread(rest).join() : rest();
  }
  std::vector<int> marks;
};

Tally& tally() {
  static Tally instance;
  return instance;
}

void mark() {
  tally().marks.push_back(1);
  ++callbacks;
  if (tally_destroyed) std::abort();
}

Call any_call() { return Command(Update(Increment{Key::of("N")})); }

void keep_calling(Session session) {
  session.submit(any_call(), [session](const Result& /*result*/) {
    mark();
    keep_calling(session);
  });
}

void keep_calling_in_c(void* session) {
  mark();
  larch_call* const call = larch_unlock_all(static_cast<larch_session*>(session));
  larch_notify(call, keep_calling_in_c, session);
  larch_call_free(call);
}

// Uses its session from a static's destructor, as a log that flushes at exit would.
struct Flusher {
  ~Flusher() {
    session.set(Key::of("Flushed"), "1");
    last.get_future().wait();
  }
  Session session = Client().open();
  std::promise<void> last;
};

// Waits for a callback by sleeping, which is all that the library can see of a slow destructor too.
struct Sleeper {
  ~Sleeper() {
    session.submit(any_call(), [this](const Result& /*result*/) { answered = true; });
    while (!answered) std::this_thread::sleep_for(1s);
  }
  Session session = Client().open();
  std::atomic<bool> answered = false;
};

// Has another thread wait for a callback, as a pool that drains at exit would.
struct Pool {
  ~Pool() {
    std::thread([this] {
      session.submit(any_call(), [this](const Result& /*result*/) { answered.set_value(); });
      answered.get_future().wait();
    }).join();
  }
  Session session = Client().open();
  std::promise<void> answered;
};

// Has a lock call that is still waiting at the exit.
struct Stuck {
  Stuck() {
    holder.lock({Key::of("BUSY")});
    session.submit(Command(Lock{{Key::of("BUSY")}}),
                   [this](const Result& result) { ended.set_value(result.status); });
  }
  ~Stuck() {
    if (ended.get_future().get() != Status::outcome_unknown) std::abort();
  }
  Session holder = Client().open();
  Session session = Client().open();
  std::promise<Status> ended;
};

// Older than every static of the library, and so destroyed after them, as a program's global may be.
struct Oldest {
  ~Oldest() {
    if (!session) return;
    session->set(Key::of("Last"), "1");
    Client().open().increment(Key::of("Last"));
  }
  std::optional<Session> session;
};
[[gnu::init_priority(101)]] Oldest oldest;

// The callback falls due in the exit, when the variables that it might use are gone.
void leave_a_callback_behind() {
  static Stuck stuck;  // So that the exit takes a while.
  Session local = Client().open();
  local.submit(Command(Lock{{Key::of("BUSY")}}), [](const Result& /*result*/) { std::abort(); });
  local.submit(any_call(), {});  // So that letting go doesn't cancel the lock call.
}

// One client's callback never returns, while a worker goes on using another's.
void leave_a_worker_running() {
  static std::atomic<bool> is_stuck = false;
  (new Session(Client().open()))->submit(any_call(), [](const Result& /*result*/) {
    is_stuck = true;
    std::this_thread::sleep_for(1h);
  });
  std::thread([] {
    for (Session session = Client().open();; std::this_thread::sleep_for(10ms))
      session.submit(any_call(), [](const Result& /*result*/) { ++callbacks; });
  }).detach();
  while (!is_stuck || callbacks == 0) std::this_thread::sleep_for(1ms);
}

// NOLINTBEGIN(concurrency-mt-unsafe): exit() is what is tested.
// The second time, this thread's thread_locals, and the statics that the client made, are gone.
void write_much_at_exit() {
  static const char* const kAgent = std::getenv("LARCH_AGENT");
  ::unsetenv("LARCH_AGENT");
  const auto work = [] {
    if (larch_client_open(nullptr) != nullptr || *larch_open_error() == '\0') std::abort();
    Client({.agents = {kAgent}}).open().set(Key::of("Late"), std::string(1 << 20, 'x'));
  };
  if (std::atexit(work) != 0) std::abort();
  work();
}

void lock_and_end_thread(std::string_view global) {
  const auto on_state = [](SessionState state) {
    if (state == SessionState::in_doubt) std::this_thread::sleep_for(1500ms);
  };
  static Session session = Client().open({.on_state = on_state});
  session.lock({Key::of(global)});
  std::this_thread::sleep_for(2500ms);  // So that pings have renewed it.
  ::pthread_exit(nullptr);
}

void run(std::string_view way) {
  if (way == "flush") {
    static Flusher flusher;
    for (int call = 0; call < 1000; ++call) flusher.session.submit(any_call(), {});
    flusher.session.submit(any_call(), [](const Result& /*result*/) { flusher.last.set_value(); });
    return;
  }
  if (way == "oldest") {
    oldest.session = Client().open();
    return;
  }
  if (way == "handler") return write_much_at_exit();
  if (way == "sleep") {
    static Sleeper sleeper;
    return;
  }
  if (way == "stuck") {
    static Stuck stuck;
    return;
  }
  if (way == "EndedWithSlowReport") return lock_and_end_thread(way);
  if (way == "local") return leave_a_callback_behind();
  if (way == "worker") return leave_a_worker_running();
  if (way == "pool") {
    static Pool pool;
    return;
  }
  exit_joins = way == "join";
  if (way == "slow" || exit_joins) rest_of_exit = 9s;
  if (way == "thread") tally();
  Session session = Client().open();
  if (way == "c") {
    static larch_client* const kClient = larch_client_open(nullptr);
    keep_calling_in_c(larch_session_open(kClient, LARCH_FOREVER));
  } else {
    keep_calling(session);
  }
  while (callbacks < 10) std::this_thread::sleep_for(1ms);
  if (way == "exit") std::exit(0);
  if (way == "thread") std::thread([] { std::exit(0); }).join();
  if (way == "callback") {
    session.submit(any_call(), [](const Result& /*result*/) { std::exit(0); });
    std::this_thread::sleep_for(1h);
  }
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace
}  // namespace larch

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  larch::run(argv[1]);
}

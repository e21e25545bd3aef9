// Runs sessions of real clients against any cluster, and records all that they send and get back.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>
#include <list>
#include <thread>

#include "../text.h"
#include "gateway_session.h"
#include "native_session.h"
#include "workload.h"

namespace rig {
namespace {

using namespace std::chrono_literals;

struct Options {
  std::string agents;
  std::string through;
  std::string file;
  std::string tag;
  int seconds = 60;
  int sessions = 10;
  bool hot_locks = false;
  bool naps = false;
  bool reopens = false;
  int pause_ms = 6;
  int sweep = 0;
  uint64_t seed = std::random_device()();
};

using Role = Workload::Role;
struct Part {
  Role role;
  bool impatient = false;
};
constexpr std::array kParts{Part{Role::writer},       Part{Role::locker},       Part{Role::reader, true},
                            Part{Role::queuer},       Part{Role::writer, true}, Part{Role::locker, true},
                            Part{Role::reader, true}, Part{Role::queuer},       Part{Role::queuer, true},
                            Part{Role::meddler}};
constexpr std::array kHotParts{Part{Role::queuer}, Part{Role::queuer}, Part{Role::queuer, true},
                               Part{Role::meddler}};

using OpenSession = std::function<std::shared_ptr<RecordedSession>(larch::Timeout give_up_after)>;

std::atomic<bool> stopping;

// All recorders of one agent nap together, for longer than its cache's lease. Each agent has its own rhythm,
// so that others write meanwhile. Zero while they are awake.
std::chrono::microseconds rest_of_nap(const std::string& agents, int64_t now) {
  constexpr auto kAwake = 500ms;
  const auto spread = static_cast<int64_t>(std::hash<std::string>()(split(agents, ',').at(0)) % 1'000'000);
  const auto period = kAwake + 1200ms + spread * 1us;
  const auto phase = now * 1us % period;
  return phase > kAwake ? period - phase : 0us;
}

// A thread that works in one session after another.
class Worker {
 public:
  Worker(const Options& options, const OpenSession& open, Record& record, int index)
      : thread_([&, index] { work(options, open, record, index); }) {}

  bool done() const { return done_; }
  void record_state() {
    const std::scoped_lock lock(mutex_);
    if (session_) session_->record_state();
  }

 private:
  void watch(std::shared_ptr<RecordedSession> session) {
    const std::scoped_lock lock(mutex_);
    session_ = std::move(session);
  }

  void work(const Options& options, const OpenSession& open, Record& record, int index) {
    const auto [role, impatient] =
        options.hot_locks ? kHotParts.at(index % kHotParts.size()) : kParts.at(index % kParts.size());
    Workload workload(record, stopping, options.seed * 1000 + index);
    while (!stopping) {
      const auto session = open(impatient ? larch::Timeout(workload.between(30, 400)) : std::nullopt);
      watch(session);
      if (options.sweep > 0) {
        sweep(record, *session, options.sweep);
        stopping = true;
      }
      while (!stopping && !session->ended()) {
        workload.act(role, *session);
        std::this_thread::sleep_for(workload.between(0, 2000 * options.pause_ms) * 1us);
        if (options.naps) workload.nap(*session, [&] { return rest_of_nap(options.agents, record.now()); });
      }
      session->record_state();
      // To see that an ended session stays refused.
      if (session->ended())
        session->run({{kHot.at(record.now(), 0), "set /1 late"}, {kCached.at(record.now(), 0), "get /1"}});
      while (!session->ended()) session->run_one({kLocks, "close"});
      watch(nullptr);
    }
    done_ = true;
  }

  std::mutex mutex_;
  std::shared_ptr<RecordedSession> session_;
  std::atomic<bool> done_;
  std::jthread thread_;
};

void record_run(const Options& options) {
  Record record(options.file, options.agents);
  if (options.reopens) record.add(0, "reopens");
  std::optional<larch::Client> client;
  if (options.through.empty()) client.emplace(larch::ClientOptions{.agents = split(options.agents, ',')});
  const OpenSession open = [&](larch::Timeout give_up_after) -> std::shared_ptr<RecordedSession> {
    if (client) return std::make_shared<NativeSession>(*client, record, options.tag, give_up_after);
    return std::make_shared<GatewaySession>(options.through, record, options.tag);
  };
  const int64_t end = record.now() + options.seconds * 1'000'000LL;
  std::list<Worker> workers;
  for (int i = 0; i < (options.sweep > 0 ? 1 : options.sessions); ++i)
    workers.emplace_back(options, open, record, i);
  while (!std::all_of(workers.begin(), workers.end(), std::mem_fn(&Worker::done))) {
    record.add(0, "beat");
    for (Worker& worker : workers) worker.record_state();
    record.flush();
    if (record.now() > end) stopping = true;
    std::this_thread::sleep_for(50ms);
  }
  record.flush();
}

}  // namespace
}  // namespace rig

int main(int argc, char** argv) {
  rig::Options options;
  CLI::App app("Records sessions for rig_check, until the time is up or SIGTERM comes.");
  app.option_defaults()->always_capture_default();
  app.add_option("--agent", options.agents, "Sockets, with commas between")->required();
  app.add_option("--out", options.file, "The record to write")->required();
  app.add_option("--tag", options.tag,
                 "Starts the globals' names: the same in all of a run's recorders, and new")
      ->required();
  app.add_option("--through", options.through,
                 "A shell command that starts a GT.M or OMI program that uses that agent");
  app.add_flag("--reopens", options.reopens, "That program has the environment of gtm-env --reopen");
  app.add_option("--seconds", options.seconds);
  app.add_option("--sessions", options.sessions);
  app.add_flag("--hot-locks", options.hot_locks, "Every session works on the few hot locks and their nodes");
  app.add_flag("--naps", options.naps, "Leave the agent idle for a second or two at a time");
  app.add_option("--pause", options.pause_ms, "Mean milliseconds between a session's actions");
  app.add_option("--seed", options.seed);
  app.add_option("--sweep", options.sweep,
                 "Only read back what the last so many seconds wrote, and lock everything");
  CLI11_PARSE(app, argc, argv);
  std::signal(SIGTERM, [](int /*signal*/) { rig::stopping = true; });
  std::signal(SIGPIPE, SIG_IGN);
  if (!options.through.empty()) setpgid(0, 0);  // So that one signal stops or kills the relays too.
  try {
    rig::record_run(options);
  } catch (const std::exception& error) {
    std::cerr << "rig_record: " << error.what() << '\n';
    return 1;
  }
}

#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <optional>
#include <thread>

#include "base/threads/mutex.h"
#include "client/async_client.h"

namespace larch::client {

// The results that await a client's callbacks, and the thread that runs those. It starts with the first
// callback, so most programs never have it. It holds its mutex while it runs none of them, and every other
// thread must hold signals back to make a call here. So the loop never waits for the program.
class Completions : public std::enable_shared_from_this<Completions> {
 public:
  // How far an exit has come. A callback is *early* if it was given before `ending`, or by one that was.
  enum class Stage {
    running,
    draining,  // No static is destroyed yet. Those of sessions that the program has let go no longer run.
    ending,    // The early ones that are unanswered get `outcome_unknown`, and those that they give are
               // dropped.
    ended,     // No early one runs.
  };

  // Throws `limit` if there can't be a thread.
  void start();
  // Runs what is left, and ends the thread. A callback may call it.
  void stop();

  // Returns what the core is to call, which only queues the result. `let_go` must last as long as `done`.
  Callback expect(Callback done, const std::atomic<bool>& let_go);
  // A session's change of state. An urgent one passes all results. None is reported in an exit.
  void report(std::function<void()> task, bool urgent);
  size_t waiting() const;

  struct Rest {
    pid_t thread = 0;
    uint64_t callbacks = 0;  // So far.
    bool operator==(const Rest&) const = default;
  };
  // None while its thread runs any of the program's code, or a call is yet to be called back.
  std::optional<Rest> rest(bool even_in_report) const;

  void enter(Stage stage);
  bool owes_early_callback() const;
  uint64_t finished() const;  // Early ones only, since there may be no end to the others.

 private:
  struct Entry {
    Callback done;
    const std::atomic<bool>* let_go = nullptr;  // None for a report.
    bool early = true;
    bool urgent = false;
    Result result;
  };

  void serve();
  void complete(uint64_t id, Result result);
  bool may_run(const Entry& entry) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  std::condition_variable arrived_;
  std::thread thread_ ABSL_GUARDED_BY(mutex_);
  pid_t waiting_thread_ ABSL_GUARDED_BY(mutex_) = 0;    // That one, while it waits for work.
  pid_t reporting_thread_ ABSL_GUARDED_BY(mutex_) = 0;  // Or while it runs a report.
  std::map<uint64_t, Entry> unanswered_ ABSL_GUARDED_BY(mutex_);
  std::deque<Entry> ready_ ABSL_GUARDED_BY(mutex_);
  uint64_t last_id_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t finished_ ABSL_GUARDED_BY(mutex_) = 0;
  Stage stage_ ABSL_GUARDED_BY(mutex_) = Stage::running;
  bool running_early_ ABSL_GUARDED_BY(mutex_) = false;
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace larch::client

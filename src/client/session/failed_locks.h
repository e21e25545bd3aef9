#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <thread>
#include <tuple>
#include <vector>

#include "wire/commands.h"

namespace larch::client {

// Who made a call.
struct Asker {
  std::thread::id thread;
  // For a result that the program takes some time after its callback. It expires once nobody can take it.
  std::optional<std::weak_ptr<const void>> ticket;
  bool withdrawn = false;  // The program has cancelled or undone the call, so it counts on no grant.
};

// The lock calls of a session that have failed, until the program knows it. It goes on making calls
// meanwhile, in the belief that they come behind a grant. Calls are named by their serials.
class FailedLocks {
 public:
  bool empty() const { return by_thread_.empty(); }

  void on_failed(uint64_t serial, const Lock& lock, const Asker& asker);
  // One that was behind another stops only its own thread, or threads that try again would abort each other
  // for ever.
  void on_aborted(uint64_t serial, const Lock& lock, const Asker& asker);
  void on_called_back(uint64_t serial);

  // The program has taken that call's failure, which tells it of the call itself if that is a lock.
  void on_heard(uint64_t serial);
  // It has taken a result of `aborted`. That tells it of the earlier locks whose results nobody can take, and
  // of the waiter's own. A thread that only polls may be running many tasks, so it is no waiter.
  void on_heard_abort(uint64_t serial, std::optional<std::thread::id> waiter);

  // That thread has cancelled its call, which had failed already. With no serial, it is its earliest.
  void on_cancelled(std::thread::id thread, std::optional<uint64_t> serial);
  void on_unlock_all(std::thread::id thread, uint64_t serial);

  bool aborts_calls_of(std::thread::id thread);
  // A thread that has heard of one failure starts afresh with its next lock call.
  void before_lock(std::thread::id thread);
  // Takes out of an unlock the names that earlier calls failed to lock, each once, and returns them.
  std::vector<Key> pair_off(uint64_t serial, Unlock& unlock);

 private:
  struct Failure {
    Lock lock;
    Asker asker;
    size_t unpaired = 0;  // Of its names.

    bool is_forsaken() const { return asker.ticket && asker.ticket->expired(); }
    bool is_over() const { return asker.withdrawn && is_forsaken(); }
  };
  struct Thread {
    std::set<uint64_t> failures;
    uint64_t warned_through = 0;  // It has heard of another failure since it made these.
    uint64_t unlocked_through = 0;
  };

  void forget(uint64_t serial);

  std::map<uint64_t, Failure> failures_;
  std::map<std::thread::id, Thread> by_thread_;
  std::set<uint64_t> stopping_all_;
  std::multiset<std::tuple<LockMode, std::string, uint64_t>> unpaired_;
};

}  // namespace larch::client

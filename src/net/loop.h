#pragma once

#include <functional>
#include <initializer_list>
#include <memory>

#include "base/threads/spinner.h"
#include "base/time.h"

namespace asio {
class io_context;
}

namespace larch::net {

struct LoopOptions {
  Duration spin = Spinner::kBrief;
};

// One thread's event loop. A turn handles the events that are ready, then polls every Poller, then has each
// send what was queued. Only post, wake and stop may be called from other threads.
class Loop {
 public:
  // Takes part in every turn.
  class Poller {
   public:
    virtual ~Poller() = default;
    // Returns the latest time for the next turn.
    virtual Instant poll(Instant now) = 0;
    // Called once every Poller has been polled.
    virtual void flush() {}

    // For events that no descriptor announces. Handles those that are ready, and says whether there were any.
    // Called between any two turns, and again and again while the loop spins.
    virtual bool look() { return false; }
    // Sees to it that the next such event wakes the loop. False if one is ready already.
    virtual bool prepare_to_sleep() { return true; }
  };

  explicit Loop(LoopOptions options = {});
  ~Loop();

  // Until stop(), which may come first. It may be run again. An exception from a handler passes through.
  void run();
  // The turn is finished first, so what was queued is sent.
  void stop();

  // Runs the task on the loop's thread, in order of posting. Every Poller is polled afterwards.
  void post(std::function<void()> task);
  // Makes sure of another poll. Needed after handing work to an Endpoint from another thread or from another
  // Endpoint's poll. Cheap when a poll is already due.
  void wake();

  // For housekeeping. Logic keeps its own deadlines and returns them from poll.
  void after(Duration delay, std::function<void()> task);
  void every(Duration period, std::function<void()> task);
  void on_signals(std::initializer_list<int> signals, std::function<void()> task);

  // Also from inside a poll. A Network adds and removes itself.
  void add(Poller& poller);
  void remove(Poller& poller);

  // False if it sleeps whenever it has nothing to do, as on a machine with few cores.
  bool may_spin() const;
  // No spin begins after this time. At first it is kNever.
  void spin_until(Instant time);

  // Says what the thread has just done. How long it spins is learnt for each such occasion.
  void note_occasion(uint8_t occasion);

  // How long its turns have taken in all, and the work between them that it was told of.
  Duration time_worked() const;
  void note_work(Duration took);

  // For other protocols' sockets. Include <asio.hpp> to use it. Their handlers are events like any other.
  asio::io_context& context();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace larch::net

#pragma once

#include <functional>
#include <initializer_list>
#include <memory>

#include "base/spinner.h"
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

  // Not during a poll or flush. A Network adds and removes itself.
  void add(Poller& poller);
  void remove(Poller& poller);

  // For other protocols' sockets. Include <asio.hpp> to use it. Their handlers are events like any other.
  asio::io_context& context();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace larch::net

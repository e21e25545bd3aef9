#pragma once

#include <memory>
#include <optional>

#include "client/async_client.h"

namespace larch {
namespace client {
class Driver;
class Session;
struct Receipt;
}  // namespace client

// A call that has been started, for a caller that waits in slices, say to look for signals between them.
// As with a blocking call, a lone caller does the sending and receiving itself, which saves two wake-ups.
// So the call may not leave until the ticket is waited on, handed over or destroyed, or 100 ms have passed.
// For one thread at a time.
class Ticket {
 public:
  Ticket(Ticket&&) noexcept = default;
  Ticket& operator=(Ticket&&) = delete;
  ~Ticket();

  // The result, if it comes within this time. None waits for ever. It can be taken only once.
  // Its wait is a cancellation point, and the call goes on.
  std::optional<Result> take(std::optional<Duration> patience);
  // take() in two steps, for one who passes the result on. A failure, or a grant's warning, counts as
  // known to the program only with the second.
  std::optional<Result> fetch(std::optional<Duration> patience);
  void hear();
  // Runs the task as a callback once the result has come, even if the ticket is gone by then. Only once.
  // Throws `limit` if there can't be a thread for it.
  void notify(std::function<void()> task);
  // Instead, for a binding's own code, which must neither block nor use the client: has the loop itself run
  // the task, unless the ticket is gone by then. That needs no second thread, and saves a wake-up.
  void notify_on_loop(std::function<void()> task);
  bool notifies() const;  // Whether either of those is to come.
  uint64_t call() const;  // Names it to Session::cancel_lock.

 private:
  friend class Session;
  friend class Walk;
  struct State;
  // `owner` keeps the driver running, and the session's queue.
  Ticket(client::Driver& driver, client::Session& session, std::shared_ptr<void> owner);
  Callback completion() const;
  std::weak_ptr<const void> life() const;
  void set_receipt(client::Receipt receipt);

  client::Driver& driver_;
  client::Session& session_;
  std::shared_ptr<void> owner_;
  std::shared_ptr<State> state_;
};

}  // namespace larch

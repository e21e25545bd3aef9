#pragma once

#include <thread>

#include "client/client.h"
#include "client/loop/driver.h"

namespace larch {

// Keeps the client's threads running for as long as anything may use them.
class Connection {
 public:
  explicit Connection(ClientOptions options);
  ~Connection();
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  client::Driver& driver() { return *driver_; }

 private:
  std::unique_ptr<client::Driver> driver_;
  std::thread thread_;
};

// What the copies of a Session share. It must not be let go while the driver's guard is held.
class SessionLink : public std::enable_shared_from_this<SessionLink> {
 public:
  SessionLink(std::shared_ptr<Connection> connection, SessionOptions options);
  ~SessionLink();
  SessionLink(const SessionLink&) = delete;
  SessionLink& operator=(const SessionLink&) = delete;

  // The program's share, whose end closes the session. A call that only awaits its result holds
  // shared_from_this() instead.
  static std::shared_ptr<SessionLink> for_program(const std::shared_ptr<SessionLink>& link);

  client::Driver& driver() { return connection_->driver(); }
  client::SessionHandle& handle() { return *handle_; }
  client::Session& queue() { return handle_->queue(); }
  usage::Meter& meter() { return handle_->meter(); }

  // For what has been done since the queue's last serial was `before`.
  client::Receipt receipt(uint64_t before, client::DeferredScope scope = {}) {
    return {queue().last_serial(), queue().last_serial() != before, std::move(scope)};
  }
  client::Receipt receipt() { return receipt(queue().last_serial()); }

  // Hands `start` a callback, and waits for its result.
  template <class Start>
  Result await(client::Driver::Guard& guard, const Start& start) {
    struct Pending {
      client::Driver::Waiter waiter;
      Result result;
    } pending;
    client::Holder caller = client::current_holder();
    caller.is_blocked = true;
    const client::ActingFor blocked(caller);
    start([this, &pending](Result result) {
      pending.result = std::move(result);
      driver().answer(pending.waiter);
    });
    const client::Receipt made = receipt();
    driver().wait(guard, pending.waiter);
    if (!pending.result.ok()) queue().hear(made, pending.result.status);
    return std::move(pending.result);
  }

 private:
  void let_go();

  std::shared_ptr<Connection> connection_;
  // Kept out of the core, which would destroy its captures under the guard.
  std::shared_ptr<std::function<void(SessionState)>> on_state_;
  std::unique_ptr<client::SessionHandle> handle_;
};

}  // namespace larch

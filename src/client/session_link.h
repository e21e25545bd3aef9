#pragma once

#include <thread>

#include "client/client.h"
#include "client/loop/driver.h"
#include "client/loop/undisturbed.h"

namespace larch {

// Keeps the client's thread running for as long as anything may use it.
class Connection {
 public:
  explicit Connection(ClientOptions options) : driver_(std::make_shared<client::Driver>(std::move(options))) {
    // The thread inherits the mask, so that the program's signals go to the program's own threads.
    const client::SignalsHeld held;
    thread_ = std::thread([driver = driver_] { driver->serve(); });
  }
  ~Connection() {
    if (driver_->inherited()) {
      client::leak(driver_);
      client::leak(thread_);
      return;
    }
    const client::CancelsHeld uncancelled;  // Unwinding from a destructor would end the process.
    driver_->stop();
    if (thread_.get_id() == std::this_thread::get_id()) {
      thread_.detach();  // A callback let go of the last session.
    } else {
      thread_.join();
    }
    driver_.reset();
  }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  client::Driver& driver() { return *driver_; }

 private:
  std::shared_ptr<client::Driver> driver_;
  std::thread thread_;
};

// What the copies of a Session share. It must not be let go while the driver's guard is held.
class SessionLink : public std::enable_shared_from_this<SessionLink> {
 public:
  SessionLink(std::shared_ptr<Connection> connection, SessionOptions options)
      : connection_(std::move(connection)) {
    // The session calls neither once its handle is gone.
    if (options.is_alive) {
      is_alive_ = std::make_unique<std::function<bool()>>(std::move(options.is_alive));
      options.is_alive = std::ref(*is_alive_);
    }
    if (options.on_state) {
      on_state_ = std::make_shared<std::function<void(SessionState)>>(std::move(options.on_state));
      options.on_state = [this](SessionState state) {
        // A grant that waited behind a slow callback must not be told before the doubt of its lease.
        driver().defer([report = on_state_, state] { (*report)(state); },
                       /*urgent=*/state != SessionState::closed);
      };
    }
    const client::Driver::Guard guard = driver().guard();
    handle_ = driver().core().open(std::move(options));
    driver().hurry();
  }
  ~SessionLink() {
    if (driver().inherited()) {
      client::leak(handle_);
      client::leak(on_state_);
      client::leak(is_alive_);
      return;
    }
    const client::CancelsHeld uncancelled;
    const client::Driver::Guard guard = driver().guard();
    handle_.reset();
    driver().hurry();
  }
  SessionLink(const SessionLink&) = delete;
  SessionLink& operator=(const SessionLink&) = delete;

  // The program's share, whose end closes the session. A call that only awaits its result holds
  // shared_from_this() instead.
  static std::shared_ptr<SessionLink> for_program(const std::shared_ptr<SessionLink>& link) {
    return {link.get(), [kept = link](SessionLink* /*same*/) mutable {
              if (kept.use_count() > 1) kept->let_go();
              kept.reset();
            }};
  }

  client::Driver& driver() { return connection_->driver(); }
  client::SessionHandle& handle() { return *handle_; }
  client::Session& queue() { return handle_->queue(); }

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
    driver().check_may_block();
    start([this, &pending](Result result) {
      pending.result = std::move(result);
      driver().answer(pending.waiter);
    });
    const client::Receipt made = receipt();
    driver().wait(guard, pending.waiter);
    if (!pending.result.ok()) queue().hear(made, pending.result.status, true);
    return std::move(pending.result);
  }

 private:
  void let_go() {
    if (driver().inherited()) return;
    const client::CancelsHeld uncancelled;
    const client::Driver::Guard guard = driver().guard();
    queue().let_go();
    driver().hurry();
  }

  std::shared_ptr<Connection> connection_;
  // Kept out of the core, which would destroy their captures under the guard.
  std::shared_ptr<std::function<void(SessionState)>> on_state_;
  std::unique_ptr<std::function<bool()>> is_alive_;
  std::unique_ptr<client::SessionHandle> handle_;
};

}  // namespace larch

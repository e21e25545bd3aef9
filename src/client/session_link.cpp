#include "client/session_link.h"

#include "client/loop/exits.h"

namespace larch {

using client::CancelsHeld;
using client::Driver;
using client::leak;

Connection::Connection(ClientOptions options) : driver_(std::make_unique<Driver>(std::move(options))) {
  // The thread inherits the mask, so that the program's signals go to the program's own threads.
  const client::SignalsHeld held;
  thread_ = std::thread([this] { driver_->serve(); });
}

Connection::~Connection() {
  if (driver_->inherited()) {
    leak(driver_);
    leak(thread_);
    return;
  }
  const CancelsHeld uncancelled;  // Unwinding from a destructor would end the process.
  driver_->stop();
  thread_.join();
  driver_->completions().stop();
  driver_.reset();
}

SessionLink::SessionLink(std::shared_ptr<Connection> connection, SessionOptions options)
    : connection_(std::move(connection)) {
  if (options.is_alive) throw Error(Status::invalid, "is_alive is only for an AsyncClient");
  options.is_alive = [] { return !client::has_program_ended(); };
  if (options.on_state && !options.reports_on_loop) {
    on_state_ = std::make_shared<std::function<void(SessionState)>>(std::move(options.on_state));
    // The session doesn't call it once its handle is gone.
    options.on_state = [this](SessionState state) {
      // A grant that waited behind a slow callback must not be told before the doubt of its lease.
      driver().completions().report([report = on_state_, state] { (*report)(state); },
                                    /*urgent=*/state != SessionState::closed);
    };
  }
  const Driver::Guard guard = driver().guard();
  if (on_state_) driver().completions().start();
  handle_ = driver().core().open(std::move(options));
  driver().hurry();
}

SessionLink::~SessionLink() {
  if (driver().inherited()) {
    leak(handle_);
    leak(on_state_);
    return;
  }
  const CancelsHeld uncancelled;
  const Driver::Guard guard = driver().guard();
  handle_.reset();
  driver().hurry();
}

std::shared_ptr<SessionLink> SessionLink::for_program(const std::shared_ptr<SessionLink>& link) {
  return {link.get(), [kept = link](SessionLink* /*same*/) mutable {
            if (kept.use_count() > 1) kept->let_go();
            kept.reset();
          }};
}

void SessionLink::let_go() {
  if (driver().inherited()) return;
  const CancelsHeld uncancelled;
  const Driver::Guard guard = driver().guard();
  queue().let_go();
  driver().hurry();
}

}  // namespace larch

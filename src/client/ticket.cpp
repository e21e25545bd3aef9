#include "client/ticket.h"

#include "client/driver.h"

namespace larch {

using client::Driver;

// Under the driver's guard.
struct Ticket::State {
  Driver::Waiter waiter;
  std::optional<Result> result;
  Callback notice;
};

Ticket::Ticket(Driver& driver, std::shared_ptr<void> owner)
    : driver_(driver), owner_(std::move(owner)), state_(std::make_shared<State>()) {}

Ticket::~Ticket() {
  if (!state_ || driver_.inherited()) return;
  const Driver::Guard guard = driver_.guard();
  if (state_->waiter.unanswered > 0) driver_.hurry();
}

Callback Ticket::completion() const {
  return [&driver = driver_, state = state_](Result result) {
    state->result = std::move(result);
    driver.answer(state->waiter);
    if (state->notice) state->notice({});
  };
}

std::optional<Result> Ticket::take(std::optional<Duration> patience) {
  Driver::Guard guard = driver_.guard();
  if (!state_->result && patience == Duration::zero()) {
    driver_.hurry();
  } else if (!state_->result) {
    driver_.check_may_block();
    driver_.wait(guard, state_->waiter, patience ? BootClock::now() + *patience : kNever);
  }
  return std::move(state_->result);
}

void Ticket::notify(std::function<void()> task) {
  const Driver::Guard guard = driver_.guard();
  state_->notice = driver_.deferred([owner = owner_, task = std::move(task)](const Result& /*none*/) mutable {
    owner.reset();  // First, as in Session::submit.
    task();
  });
  if (state_->result) state_->notice({});
}

}  // namespace larch

#include "client/ticket.h"

#include <pthread.h>

#include <algorithm>

#include "client/loop/driver.h"

namespace larch {

using client::Driver;

namespace {

Instant deadline_after(std::optional<Duration> patience) {
  const Instant now = BootClock::now();
  return !patience || *patience > (kNever - now) / 2 ? kNever : now + std::max(*patience, Duration::zero());
}

}  // namespace

// Under the driver's guard.
struct Ticket::State {
  Driver::Waiter waiter;
  std::optional<Result> result;
  Status status = Status::ok;  // Outlasts the result.
  Callback notice;
  client::Receipt receipt;
  bool waited = false;  // The result was fetched by a wait, and not by a mere look.
};

Ticket::Ticket(Driver& driver, client::Session& session, std::shared_ptr<void> owner)
    : driver_(driver), session_(session), owner_(std::move(owner)), state_(std::make_shared<State>()) {}

Ticket::~Ticket() {
  if (!state_ || driver_.inherited()) return;
  const Driver::Guard guard = driver_.guard();
  if (state_->waiter.unanswered > 0) driver_.hurry();
}

Callback Ticket::completion() const {
  return [&driver = driver_, state = state_](Result result) {
    state->status = result.status;
    state->result = std::move(result);
    driver.answer(state->waiter);
    if (state->notice) state->notice({});
  };
}

std::weak_ptr<const void> Ticket::life() const { return state_; }

void Ticket::set_receipt(client::Receipt receipt) { state_->receipt = std::move(receipt); }

uint64_t Ticket::call() const { return state_->receipt.is_own ? state_->receipt.serial : 0; }

std::optional<Result> Ticket::take(std::optional<Duration> patience) {
  std::optional<Result> result = fetch(patience);
  if (result && (result->flag || !result->ok())) hear();
  return result;
}

void Ticket::hear() {
  const Driver::Guard guard = driver_.guard();
  if (state_->status == Status::ok) {
    session_.hear_warning(call());
  } else {
    session_.hear(state_->receipt, state_->status, state_->waited);
  }
}

std::optional<Result> Ticket::fetch(std::optional<Duration> patience) {
  Driver::Guard guard = driver_.guard();
  if (!state_->result && patience == Duration::zero()) {
    driver_.hurry();
  } else if (!state_->result) {
    driver_.check_may_block();
    ::pthread_testcancel();  // A quick answer leaves no other point.
    driver_.wait_cancellably(guard, state_->waiter, deadline_after(patience));
  }
  state_->waited = patience != Duration::zero();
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

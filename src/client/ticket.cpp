#include "client/ticket.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>

#include "client/loop/driver.h"

namespace larch {

using client::Driver;

namespace {

Instant deadline_after(std::optional<Duration> patience) {
  const Instant now = BootClock::now();
  return !patience || *patience > (kNever - now) / 2 ? kNever : now + std::max(*patience, Duration::zero());
}

}  // namespace

// Under the driver's guard until `has_ended`. Then the result is the ticket's alone.
struct Ticket::State {
  void end(Driver& driver, Result outcome) {
    if (has_ended) return;  // By an exit.
    status = outcome.status;
    result = std::move(outcome);
    has_ended.store(true, std::memory_order_release);
    driver.answer(waiter);
  }

  Driver::Waiter waiter;
  std::atomic<bool> has_ended = false;
  std::optional<Result> result;
  Status status = Status::ok;  // Outlasts the result.
  Callback notice;
  bool notice_needs_ticket = false;
  client::Receipt receipt;
};

Ticket::Ticket(Driver& driver, client::Session& session, std::shared_ptr<void> owner)
    : driver_(driver), session_(session), owner_(std::move(owner)), state_(std::make_shared<State>()) {}

Ticket::~Ticket() {
  if (!state_ || state_->has_ended || driver_.inherited()) return;
  const Driver::Guard guard = driver_.guard();
  if (state_->notice_needs_ticket && std::exchange(state_->notice, nullptr)) driver_.end_watch();
  driver_.hurry();
}

Callback Ticket::completion() const {
  return [&driver = driver_, state = state_](Result result) {
    const Callback notice = std::exchange(state->notice, nullptr);
    state->end(driver, std::move(result));
    if (notice) notice({});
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
    session_.hear(state_->receipt, state_->status);
  }
}

std::optional<Result> Ticket::fetch(std::optional<Duration> patience) {
  driver_.origin().check();
  if (!state_->has_ended) {
    const bool waits = patience != Duration::zero();
    if (waits) ::pthread_testcancel();  // A quick answer leaves no other point.
    Driver::Guard guard = driver_.guard();
    waits ? driver_.wait_cancellably(guard, state_->waiter, deadline_after(patience)) : driver_.hurry();
    if (!state_->has_ended) return std::nullopt;
  }
  return std::move(state_->result);
}

void Ticket::notify(std::function<void()> task) {
  const Driver::Guard guard = driver_.guard();
  if (state_->notice) throw Error(Status::invalid, "a call can notify only once");
  driver_.completions().start();
  // The state is held weakly, since its end tells the session that nobody can take the result.
  Callback notice = driver_.deferred(
      [&driver = driver_, weak = std::weak_ptr(state_), owner = owner_, holder = client::current_holder().id,
       task = std::move(task)](Result ending) mutable {
        const client::ActingFor asker({holder});
        if (const auto state = ending.ok() ? nullptr : weak.lock()) {
          const Driver::Guard held = driver.guard();
          state->end(driver, std::move(ending));
        }
        owner.reset();  // First, as in Session::submit.
        task();
      },
      session_);
  state_->has_ended ? notice({}) : void(state_->notice = std::move(notice));
}

bool Ticket::notifies() const {
  const Driver::Guard guard = driver_.guard();
  return state_->notice != nullptr;
}

void Ticket::notify_on_loop(std::function<void()> task) {
  const Driver::Guard guard = driver_.guard();
  if (state_->has_ended) return task();
  if (state_->notice) throw Error(Status::invalid, "a call can notify only once");
  driver_.begin_watch();
  state_->notice_needs_ticket = true;
  state_->notice = [&driver = driver_, task = std::move(task)](const Result& /*none*/) {
    driver.end_watch();
    task();
  };
}

}  // namespace larch

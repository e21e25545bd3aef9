#include "sim/processes/process.h"

#include <utility>

namespace larch::sim {
namespace {

constexpr int64_t kMillion = 1'000'000;
constexpr int64_t kMaxDrift = kMillion / 100;  // The bound of base/time.h.

}  // namespace

Process::Process(Timeline& timeline, Network& network, std::string name, wire::Role role)
    : timeline_(timeline), network_(network), name_(std::move(name)), role_(role) {
  network.listen(*this);
  set_clock();
}

void Process::set_clock() {
  clock_offset_ = random().between(5s, 1000s);
  drift_per_million_ = random().one_of({-kMaxDrift, kMaxDrift, random().between(-kMaxDrift, kMaxDrift)});
}

void Process::share_clock_with(const Process& neighbour) {
  clock_offset_ = neighbour.clock_offset_;
  drift_per_million_ = neighbour.drift_per_million_;
}

Instant Process::now() const {
  return Instant(clock_offset_ + timeline_.now() + timeline_.now() * drift_per_million_ / kMillion);
}

Time Process::time_of(Instant instant) const {
  const Instant present = now();
  if (instant <= present) return timeline_.now();
  if (instant > present + 1h) return Time::max();
  return timeline_.now() + (instant - present) * kMillion / (kMillion + drift_per_million_) + 2ns;
}

void Process::start() {
  if (running_) return;
  timeline_.trace("{} starts", name_);
  powered_ = running_ = true;
  on_start();
  request_poll();
}

void Process::die(bool silently) {
  if (!running_) return;
  timeline_.trace("{} dies", name_);
  running_ = paused_ = false;
  ++life_;
  inbox_.clear();
  unread_.clear();
  unflushed_.clear();
  next_poll_ = next_timer_ = wanted_wake_ = Time::max();
  network_.drop_connections(*this, silently);
  on_death();
}

void Process::kill() { die(false); }

void Process::cut_power() {
  die(true);
  timeline_.trace("{} loses power", name_);
  powered_ = false;
  on_power_loss();
}

void Process::pause() {
  timeline_.trace("{} is paused", name_);
  paused_ = running_;
}

void Process::resume() {
  if (!std::exchange(paused_, false)) return;
  timeline_.trace("{} resumes", name_);
  // A loop may have been stopped just before its poll, or just after.
  if (random().one_in(2)) poll();
  for (const Task& task : std::exchange(inbox_, {})) post(task);
  request_poll();
}

void Process::post(const Task& task) {
  if (!running_) return;
  if (paused_) return inbox_.push_back(task);
  task();
  after_event();
  request_poll();
}

void Process::after(Duration delay, Task task) {
  timeline_.after(delay, [this, life = life_, task = std::move(task)] {
    if (life == life_) post(task);
  });
}

void Process::deliver(wire::ConnectionId connection, wire::Message&& message) {
  if ((cost_of_message_ == 0s && unread_.empty()) || peer(connection)->role != wire::Role::agent)
    return endpoint().on_message(now(), connection, std::move(message));
  unread_.emplace_back(connection, std::move(message));
  if (unread_.size() == 1) read_next();
}

void Process::read_next() {
  const wire::Message& next = unread_.front().second;
  const bool is_work = std::holds_alternative<wire::Request>(next) ||
                       std::holds_alternative<wire::Escrowed>(next) ||
                       std::holds_alternative<wire::Reads>(next);
  after(is_work ? cost_of_message_ : Duration(), [this] {
    auto [connection, message] = std::move(unread_.front());
    unread_.pop_front();
    if (!unread_.empty()) read_next();
    if (peer(connection) != nullptr) endpoint().on_message(now(), connection, std::move(message));
  });
}

void Process::send(wire::ConnectionId connection, const wire::Message& message) {
  network_.send(connection, message);
}

void Process::request_poll() {
  if (!running_ || next_poll_ != Time::max()) return;
  next_poll_ = timeline_.now() + random().between(1us, 30us);
  timeline_.at(next_poll_, [this, life = life_] {
    if (life != life_) return;
    next_poll_ = Time::max();
    poll();
  });
}

// Keeps one timer in the timeline, and moves it on when it fires too early.
void Process::poll_at(Time when) {
  wanted_wake_ = when;
  if (when >= next_timer_) return;
  next_timer_ = when;
  timeline_.at(when, [this, life = life_] {
    if (life != life_ || timeline_.now() != next_timer_) return;
    next_timer_ = Time::max();
    wanted_wake_ <= timeline_.now() ? poll() : poll_at(wanted_wake_);
  });
}

void Process::poll() {
  if (paused_) return;
  const Time wake = time_of(endpoint().poll(now()));
  after_event();
  for (const wire::ConnectionId connection : unflushed_) network_.flush(connection);
  unflushed_.clear();
  wake <= timeline_.now() ? request_poll() : poll_at(wake);
}

}  // namespace larch::sim

#include "net/loop.h"
#include "base/threads/mutex.h"

#include <algorithm>
#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <list>
#include <vector>

namespace larch::net {
namespace {

constexpr Duration kLongestBurst = 1ms;  // Of events between two polls.

void keep_waiting(asio::signal_set& signals, std::function<void()> task) {
  signals.async_wait([&signals, task = std::move(task)](asio::error_code error, int /*signal*/) {
    if (error) return;
    keep_waiting(signals, task);
    task();
  });
}

// Keeps the place of a removed Poller until the next turn, since the list may be in use.
struct Vacancy final : Loop::Poller {
  Instant poll(Instant /*now*/) override { return kNever; }
};

}  // namespace

struct Loop::State {
  explicit State(Duration spin) : spinner(spin) {}

  Instant take_turn() {
    const Instant began = BootClock::now();
    woken = false;
    run_posted_tasks();
    Instant due = kNever;
    std::erase(pollers, &vacancy);
    for_each_poller([&](Poller& poller) { due = std::min(due, poller.poll(BootClock::now())); });
    for_each_poller([](Poller& poller) { poller.flush(); });
    time_worked += BootClock::now() - began;
    return due;
  }

  template <class Visit>
  void for_each_poller(const Visit& visit) {
    // NOLINTNEXTLINE(modernize-loop-convert): a visit may add more.
    for (size_t i = 0; i < pollers.size(); ++i) visit(*pollers[i]);
  }

  void run_posted_tasks() {
    running_tasks.clear();
    {
      const MutexLock lock(mutex);
      running_tasks.swap(posted_tasks);
    }
    for (auto& task : running_tasks) std::exchange(task, nullptr)();
  }

  void handle_events(Instant due) {
    bool found = false;  // By a look.
    const auto ready = [&] {
      found = look();
      return found || woken || context.poll_one() > 0;
    };
    if (const Instant now = BootClock::now(); now > last_spin) {
      if (now < due) sleep_for_event(due);
    } else if (!woken && !spinner.spin(due, ready)) {
      sleep_for_event(due);
      if (BootClock::now() < due) spinner.woke();
    }
    const Instant end = BootClock::now() + kLongestBurst;
    while (context.poll_one() > 0 && BootClock::now() < end) {
    }
    if (!found) look();
  }

  bool look() {
    bool found = false;
    for_each_poller([&](Poller& poller) { found |= poller.look(); });
    return found;
  }

  void sleep_for_event(Instant due) {
    if (!std::ranges::all_of(pollers, &Poller::prepare_to_sleep)) return;
    // A deadline that moves later leaves the alarm alone: one early turn costs less than a call in each.
    if (due < alarm_time) {
      alarm_time = due;
      alarm.expires_after(due - BootClock::now());
      alarm.async_wait([this](asio::error_code error) {
        if (!error) alarm_time = kNever;
      });
    }
    // Each of this thread and wake() sets its flag before it reads the other's, so no wake is lost.
    sleeping = true;
    if (!woken) context.run_one();
    sleeping = false;
  }

  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work = asio::make_work_guard(context);
  asio::steady_timer alarm{context};
  Instant alarm_time = kNever;
  std::list<asio::signal_set> signal_sets;
  std::vector<Poller*> pollers;
  Vacancy vacancy;

  Spinner spinner;
  Instant last_spin = kNever;
  Duration time_worked{};

  std::atomic<bool> woken = false;
  std::atomic<bool> sleeping = false;
  std::atomic<bool> stopping = false;
  Mutex mutex;
  std::vector<std::function<void()>> posted_tasks ABSL_GUARDED_BY(mutex);
  std::vector<std::function<void()>> running_tasks;
};

Loop::Loop(LoopOptions options) : state_(std::make_unique<State>(options.spin)) {}

Loop::~Loop() = default;

void Loop::run() {
  for (;;) {
    const bool last = state_->stopping.exchange(false);
    const Instant due = state_->take_turn();
    if (last) return;
    state_->handle_events(state_->stopping ? Instant{} : due);
  }
}

void Loop::stop() {
  state_->stopping = true;
  wake();
}

void Loop::post(std::function<void()> task) {
  {
    const MutexLock lock(state_->mutex);
    state_->posted_tasks.push_back(std::move(task));
  }
  wake();
}

void Loop::wake() {
  if (!state_->woken.exchange(true) && state_->sleeping) asio::post(state_->context, [] {});
}

void Loop::after(Duration delay, std::function<void()> task) {
  auto timer = std::make_shared<asio::steady_timer>(state_->context, delay);
  timer->async_wait([timer, task = std::move(task)](asio::error_code error) {
    if (!error) task();
  });
}

void Loop::every(Duration period, std::function<void()> task) {
  after(period, [this, period, task = std::move(task)] {
    every(period, task);
    task();
  });
}

void Loop::on_signals(std::initializer_list<int> signals, std::function<void()> task) {
  asio::signal_set& set = state_->signal_sets.emplace_back(state_->context);
  for (const int signal : signals) set.add(signal);
  keep_waiting(set, std::move(task));
}

void Loop::add(Poller& poller) { state_->pollers.push_back(&poller); }

void Loop::remove(Poller& poller) { std::ranges::replace(state_->pollers, &poller, &state_->vacancy); }

bool Loop::may_spin() const { return state_->spinner.may_spin(); }

void Loop::spin_until(Instant time) { state_->last_spin = time; }

void Loop::note_occasion(uint8_t occasion) { state_->spinner.note_occasion(occasion); }

Duration Loop::time_worked() const { return state_->time_worked; }

void Loop::note_work(Duration took) { state_->time_worked += took; }

asio::io_context& Loop::context() { return state_->context; }

}  // namespace larch::net

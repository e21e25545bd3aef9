#include "gtm/library/rewind/alarm.h"

#include <sys/time.h>
#include <unistd.h>

#include <csignal>
#include <ctime>

#include "base/planted.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/rewind/rewind.h"

namespace larch::gtm::rewind {
namespace {

struct Change {
  Instant rings = kNever;
  std::optional<timer_t> timer;  // YottaDB has one of its own.
};
std::optional<Change> change;
void (*on_change)() = nullptr;

class Applier final : public State {
 public:
  void save() override {}
  void restore() override {}
  void drop() override {
    if (!change) return;
    Duration left = change->rings == kNever ? 0s : change->rings - BootClock::now();
    // One that is overdue must be among the postponed signals, to take its turn.
    if (change->rings != kNever && left <= 0s) {
      (void)std::raise(SIGALRM);
      left = 0s;
    }
    if (change->timer) {
      const itimerspec setting{.it_value = {left / 1s, left % 1s / 1ns}};
      ::timer_settime(*change->timer, 0, &setting, nullptr);
    } else {
      left = std::chrono::ceil<std::chrono::microseconds>(left);  // Zero would switch it off.
      const itimerval setting{.it_value = {left / 1s, left % 1s / 1us}};
      ::setitimer(ITIMER_REAL, &setting, nullptr);
    }
    change.reset();
  }
};
Applier applier;

bool defer(bool is_plain, Duration left, std::optional<timer_t> timer) {
  if (!is_plain) barrier("alarm");
  const SignalsPostponed postponed;
  if (!has_checkpoint() || planted(Bug::rewind_keeps_alarm)) return false;
  change = {left > 0s ? BootClock::now() + left : kNever, timer};
  on_change();
  return true;
}

// The engine never looks at the old setting.
int set_interval_timer(int which, const itimerval* setting, itimerval* old) noexcept {
  const bool is_plain = which == ITIMER_REAL && !timerisset(&setting->it_interval);
  return defer(is_plain, setting->it_value.tv_sec * 1s + setting->it_value.tv_usec * 1us, std::nullopt)
             ? 0
             : ::setitimer(which, setting, old);
}

int set_timer(timer_t timer, int flags, const itimerspec* setting, itimerspec* old) noexcept {
  const bool is_plain = flags == 0 && setting->it_interval.tv_sec == 0 && setting->it_interval.tv_nsec == 0;
  return defer(is_plain, setting->it_value.tv_sec * 1s + setting->it_value.tv_nsec * 1ns, timer)
             ? 0
             : ::timer_settime(timer, flags, setting, old);
}

// YottaDB makes its timer for each alarm, and cancels that by deleting it. So one is kept for all of them.
timer_t kept_timer{};
pid_t keeper = 0;  // A child inherits no timer.

int create_timer(clockid_t clock, sigevent* event, timer_t* timer) noexcept {
  const bool is_alarm = clock == CLOCK_MONOTONIC && event != nullptr && event->sigev_signo == SIGALRM;
  if (is_alarm && keeper == ::getpid()) {
    *timer = kept_timer;
    return 0;
  }
  barrier("timer_create");
  if (::timer_create(clock, event, timer) != 0) return -1;
  if (is_alarm) {
    kept_timer = *timer;
    keeper = ::getpid();
  }
  return 0;
}

int delete_timer(timer_t timer) noexcept {
  if (const itimerspec never{}; timer == kept_timer && keeper == ::getpid())
    return set_timer(timer, 0, &never, nullptr);
  barrier("timer_delete");
  return ::timer_delete(timer);
}

}  // namespace

void defer_alarms(const Engine& engine, void (*changed)()) {
  on_change = changed;
  keep_values(change);
  keep(applier);
  if (engine.has_import("setitimer")) engine.redirect("setitimer", set_interval_timer);
  if (!engine.has_import("timer_settime")) return;
  engine.redirect("timer_create", create_timer);
  engine.redirect("timer_settime", set_timer);
  engine.redirect("timer_delete", delete_timer);
}

Instant deferred_alarm() { return change ? change->rings : kNever; }

}  // namespace larch::gtm::rewind

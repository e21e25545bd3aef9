#include "gtm/library/guards/held_events.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "gtm/library/engine/signals.h"

namespace larch::gtm {
namespace {

constexpr Duration kLongestGap = 1s;
constexpr Duration kLatestSignal = 100ms;
constexpr Duration kFirstNudge = 1ms;
constexpr Duration kLongestNudge = 1s;

}  // namespace

// Zero takes back an earlier setting.
void HeldEvents::Slot::send_after(Duration delay) {
  const itimerspec setting{.it_value = {delay / 1s, delay % 1s / 1ns}};
  if (owner != 0 && owner == ::getpid()) ::timer_settime(timer, 0, &setting, nullptr);
}

HeldEvents::Slot& HeldEvents::slot(int signal) { return *std::ranges::find(slots_, signal, &Slot::signal); }

HeldEvents::Slot& HeldEvents::first() { return *std::ranges::min_element(slots_, {}, &Slot::came); }

bool HeldEvents::admits(int signal, Instant came, bool has_event) {
  Slot& own = slot(signal);
  // The program may have come to ignore the one ahead, as in ZSYSTEM, and then that never arrives.
  if (Slot& ahead = first();
      &ahead != &own && BootClock::now() - kLatestSignal >= due_ && !is_postponed(ahead.signal))
    pass(ahead);
  const bool was_held = own.came != kNever;
  own.came = std::min(own.came, came);
  if (&own == &first()) {
    if (!has_event) return pass(own);
    // As on a file, a key that is pressed again before it has been served counts once.
    if (!was_held && signal == last_signal_ && signal != SIGALRM) return pass(own);
  }
  if (own.owner != ::getpid()) {
    sigevent event{.sigev_signo = signal, .sigev_notify = SIGEV_SIGNAL};
    if (::timer_create(CLOCK_BOOTTIME, &event, &own.timer) != 0) return pass(own);
    own.owner = ::getpid();
  }
  if (!has_event) {
    on_no_event();
    follow(own);
    return false;
  }
  due_ = kNever;
  if (signal != SIGALRM || nudge_after_ == 0s) return false;
  // This wait heeds no event, and may need the alarm for its timeout.
  if (nudge_after_ > kLongestNudge) return pass(own);
  own.send_after(nudge_after_ *= 2);
  return false;
}

bool HeldEvents::pass(Slot& held) {
  held.send_after(0s);
  last_signal_ = held.signal;
  last_came_ = std::exchange(held.came, kNever);
  due_ = kNever;
  return true;
}

void HeldEvents::on_no_event() {
  last_signal_ = 0;
  nudge_after_ = {};
  Slot& next = first();
  if (next.came == kNever || due_ != kNever) return;
  const Duration gap = std::clamp<Duration>(next.came - last_came_, 1us, kLongestGap);
  due_ = BootClock::now() + gap;
  next.send_after(gap);
  for (Slot& later : slots_) {
    if (&later != &next && later.came != kNever) follow(later);
  }
}

void HeldEvents::follow(Slot& later) const {
  later.send_after(std::max<Duration>(due_ - BootClock::now(), 0s) + 2 * kLatestSignal);
}

// While its alarm is held, none of the engine's timers rings.
void HeldEvents::before_wait() {
  nudge_after_ = kFirstNudge;
  if (alarm_came() != kNever) slot(SIGALRM).send_after(nudge_after_);
}

}  // namespace larch::gtm

#pragma once

#include "base/fields.h"
#include "base/id.h"
#include "base/planted.h"
#include "base/time.h"

namespace larch {

// A time on the steady clock of that term's leader. Without a term it is none.
struct LeaderTime {
  Term term;
  Duration time{};
  LARCH_FIELDS(term, time)

  explicit operator bool() const { return static_cast<bool>(term); }
  bool operator==(const LeaderTime&) const = default;
};

// The leader's clock had reached that time at least so long before this arrives.
struct ClockStamp {
  LeaderTime time;
  Duration age{};
  LARCH_FIELDS(time, age)

  bool operator==(const ClockStamp&) const = default;
};

// What an agent or a client is sure of about the leader's clock. No two machines need agree on the time.
class LeaderClock {
 public:
  // `now` must have been read after the stamp arrived. One that was held up on its way only says less.
  void on_stamp(Instant now, const ClockStamp& stamp) {
    const Instant then = now - stamp.age;
    const bool says_less = stamp.time.term == best_.term && stamp.time.time < at(then).time;
    if (!stamp.time || (says_less && then < stamped_ + kKept)) return;
    best_ = stamp.time;
    stamped_ = then;
  }
  Instant stamped_at() const { return best_ ? stamped_ : kNever; }
  ClockStamp stamp(Instant now) const { return best_ ? ClockStamp{best_, now - stamped_} : ClockStamp{}; }

  // It will have reached this by then.
  LeaderTime at(Instant when) const {
    if (!best_) return {};
    const Duration since = when - stamped_;
    if (planted(Bug::stamp_ignores_drift)) return {best_.term, best_.time + since};
    return {best_.term, best_.time + std::min(shortened_for_drift(since), lengthened_for_drift(since))};
  }

 private:
  static constexpr Duration kKept = 1s;  // Or a pause that the leader's clock missed would count for long.

  LeaderTime best_;
  Instant stamped_;
};

}  // namespace larch

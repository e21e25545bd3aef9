#include "client/runs/clock_readings.h"

#include <utility>

namespace larch::client {

void ClockReadings::date(const ReadSet& reads, LogPoint before) {
  if (!term_) term_ = before.term;
  can_be_checked_ &= before && before.term == term_;
  for (; locks_dated_ < reads.locks().size(); ++locks_dated_)
    names_.add(Span::subtree(reads.locks()[locks_dated_].name), before.input, 0);
  for (; guesses_dated_ < reads.guesses().size(); ++guesses_dated_) {
    Seen seen = reads.seen_by_guess(guesses_dated_);
    keys_.add(std::move(seen.keys), before.input, 0);
    occupied_.add(std::move(seen.occupied), before.input, 0);
  }
}

void ClockReadings::before_reading(Duration since_start, Duration wall_clock, Duration resolution) {
  if (resolution == kShowsNoTime) return;
  if (locks_dated_ + guesses_dated_ > 0) {
    first_ = std::min(first_, wall_clock - wall_clock % resolution);
    is_fine_ |= resolution < 1ms;
    const Duration lasts = since_start + resolution - wall_clock % resolution;
    lasts_ = std::min(lasts_.value_or(Duration::max()), lasts - lasts / 50);  // Each clock may be 1% off.
  }
  unused_resolution_ = std::min(unused_resolution_.value_or(resolution), resolution);
}

void ClockReadings::on_use(Duration wall_clock) {
  last_ = std::max(last_, wall_clock - wall_clock % std::exchange(unused_resolution_, {}).value());
}

ClockTest ClockReadings::test() const {
  ClockTest test{.last_reading = last_};
  if (locks_dated_ > 0) test.unfreed = ReadSpans::pack(term_, {names_.within(kMostReadSpans)});
  if (guesses_dated_ > 0)
    test.unwritten = ReadSpans::pack(term_, {keys_.within(kMostReadSpans), occupied_.within(kMostReadSpans)});
  if (test.is_trivial()) return test;
  test.first_reading = first_;
  test.readings_last = {lasts_.value_or(Duration())};
  return test;
}

}  // namespace larch::client

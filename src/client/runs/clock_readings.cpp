#include "client/runs/clock_readings.h"

#include "base/planted.h"

namespace larch::client {

void ClockReadings::date(std::span<const ClaimedLock> locks, ReadSet& reads, LogPoint before) {
  if (!term_) term_ = before.term;
  can_be_checked_ &= before && before.term == term_;
  for (; locks_dated_ < locks.size(); ++locks_dated_)
    names_.add(Span::subtree(locks[locks_dated_].name), before.input, 0);
  for (; guesses_dated_ < reads.guesses().size(); ++guesses_dated_) {
    if (!planted(Bug::clock_ignores_guesses)) reads.date_guess(guesses_dated_, before);
  }
}

void ClockReadings::describe(Commit& commit) const {
  if (locks_dated_ > 0) commit.unfreed = ReadSpans::pack(term_, {names_.within(kMostReadSpans)});
}

}  // namespace larch::client

#pragma once

#include <span>

#include "client/reads/read_set.h"

namespace larch::client {

// A run reads the clock before its instant. So what it had assumed by then must have been true by then, or it
// could store an earlier time than its lock's last holder did. The leader checks that nobody has freed those
// locks, or written what was guessed, since a point in the log that came before the reading.
class ClockReadings {
 public:
  // Each takes all that the try has assumed so far.
  bool has_news(size_t locks, const ReadSet& reads) const {
    return locks > locks_dated_ || reads.guesses().size() > guesses_dated_;
  }
  void date(std::span<const ClaimedLock> locks, ReadSet& reads, LogPoint before);

  bool can_be_checked() const { return can_be_checked_; }
  void describe(Commit& commit) const;

 private:
  size_t locks_dated_ = 0;
  size_t guesses_dated_ = 0;
  Term term_;
  bool can_be_checked_ = true;
  DatedReads names_;
};

}  // namespace larch::client

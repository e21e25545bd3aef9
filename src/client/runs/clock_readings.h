#pragma once

#include "client/reads/read_set.h"

namespace larch::client {

// A run reads the clock before its instant. So what it had assumed by then must have been true by then, or it
// could store an earlier time than its lock's last holder did. See ClockTest.
class ClockReadings {
 public:
  // The resolution of other input that a lock may guard, such as a file.
  static constexpr Duration kShowsNoTime = Duration::max();

  // `reads` has all that the try has assumed so far.
  bool has_news(const ReadSet& reads) const {
    return reads.locks().size() > locks_dated_ || reads.guesses().size() > guesses_dated_;
  }
  void date(const ReadSet& reads, LogPoint before);
  void before_reading(Duration since_start, Duration wall_clock, Duration resolution);  // Of the try.
  // For the first write or unlock after a reading.
  bool has_unused_reading() const { return unused_resolution_.has_value(); }
  void on_use(Duration wall_clock);

  bool can_be_checked() const { return can_be_checked_; }
  // Then a run whose turn overlaps another's would often have read the earlier time.
  bool is_fine() const { return is_fine_; }
  ClockTest test() const;

 private:
  size_t locks_dated_ = 0;
  size_t guesses_dated_ = 0;
  Term term_;
  bool can_be_checked_ = true;
  bool is_fine_ = false;
  DatedReads names_;
  DatedReads keys_;
  DatedReads occupied_;
  std::optional<Duration> unused_resolution_;  // The finest.
  Duration first_ = Duration::max();
  Duration last_{};
  std::optional<Duration> lasts_;
};

}  // namespace larch::client

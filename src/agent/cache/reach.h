#pragma once

#include "fill/gaps.h"

namespace larch::agent {

// Learns how far programs read into the lists of one global's charts, so that the rest needn't be fetched.
//
// Clients read their copies unseen. So during a trial charts are fetched whole, but the middle of each list
// is held apart and not copied until it is read. That shows what would have been a miss, at no round trip.
class Reach {
 public:
  struct Options {
    uint16_t least_nodes = 4;          // At each end.
    uint32_t trial_fills = 16;         // Of charts with long lists, in a row, whose middles nobody reads.
    uint32_t fills_per_lesson = 4096;  // Then it learns anew, since the ends never shrink.
  };
  struct Cut {
    fill::Ends ends;  // None for a range that isn't cut.
    bool on_trial = false;

    // What to ask of the server: half as much again as has been enough.
    fill::Ends wish() const;
  };

  explicit Reach(const Options& options) : options_(options) { start_again(); }

  Cut next_cut();
  // A chart on trial had a list long enough to cut.
  void on_trial_fill();
  // A read needed `position`, in the middle that this cut had left out or set apart.
  void on_read_between(const Cut& cut, const Span& middle, std::string_view position);

 private:
  void start_again();

  Options options_;
  fill::Ends ends_;
  uint32_t trial_left_ = 0;
  uint32_t fills_ = 0;
};

}  // namespace larch::agent

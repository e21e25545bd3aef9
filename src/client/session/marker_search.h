#pragma once

#include <optional>
#include <vector>

#include "tree/operations.h"

namespace larch::client {

// Keeps the nodes that a marker stands for from seeming absent to one read. See tree/markers.h.
class MarkerSearch {
 public:
  static bool is_needed(const Read& read, const Result& answer);

  // Takes each answer of the call. If it resets that, `read` has become what the call must ask next.
  // True if the call's own answer has changed meanwhile, so that those behind it are now too old.
  bool follow(Read& read, std::optional<Result>& answer);
  bool is_over() const { return is_over_; }

 private:
  // The last comes first. It ends with the call's own read, since a job that halts stores its nodes.
  std::vector<Read> questions_;
  std::vector<Result> first_answer_;  // At most one. Every call has this, so it is kept small.
  bool is_over_ = false;
};

}  // namespace larch::client

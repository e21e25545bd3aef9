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
  void follow(Read& read, std::optional<Result>& answer);
  bool is_over() const { return is_over_; }

 private:
  // The last comes first. It ends with the call's own read, since a job that halts stores its nodes.
  std::vector<Read> questions_;
  bool is_over_ = false;
};

}  // namespace larch::client

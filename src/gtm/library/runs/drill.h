#pragma once

#include <random>
#include <vector>

#include "base/time.h"
#include "tree/operations.h"

namespace larch::gtm {

// For tests: has each run rewound several times before its real tries, which must change nothing.
//   LARCH_DRILL="rewinds=3,ways=end+call+timer+lies,seed=7"
class Drill {
 public:
  Drill();  // Throws std::runtime_error if that variable is malformed.

  bool is_on() const { return rewinds_ > 0; }
  void begin_run() { left_ = rewinds_; }
  void begin_try();
  bool dooms_try() const { return way_ != Way::none; }
  // When the try is to end.
  Instant after_call() { return way_ == Way::call && --calls_left_ <= 0 ? Instant() : due_; }
  // An identical try can hide what a rewind leaves behind, so some take another path.
  void falsify(const Read& read, Result& answer) {
    if (way_ == Way::lies) lie(read, answer);
  }

 private:
  enum class Way : uint8_t { end, call, timer, lies, none };

  void set(std::string_view name, std::string_view value);
  void lie(const Read& read, Result& answer);
  int64_t below(int64_t limit) { return static_cast<int64_t>(dice_() % limit); }

  size_t rewinds_ = 0;
  std::vector<Way> ways_{Way::end, Way::call, Way::timer, Way::lies};
  std::minstd_rand dice_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): a test must be repeatable.
  size_t left_ = 0;
  Way way_ = Way::none;
  Instant due_ = kNever;
  int64_t calls_left_ = 0;
  size_t reads_ = 0;
};

}  // namespace larch::gtm

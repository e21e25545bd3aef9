#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/id.h"
#include "base/time.h"

namespace larch::server {

// How long a slow turn is awaited beyond its expected time. A skip was a mistake if its commit then comes
// sooner than those behind could be done again, as on machines that are merely busy. This settles where one
// turn in 400 is skipped by mistake.
class Slack {
 public:
  Duration get() const { return slack_; }
  void on_commit() { slack_ = std::max(slack_ - slack_ / kCommitsPerShrinking, kLeast); }
  void on_skipped(Instant now, SessionId session, Duration expected) {
    regrets_[session] = now + 2 * expected + slack_;
  }
  // From that session, which has now finished its try or ended.
  void on_heard(Instant now, SessionId session) {
    if (regrets_.empty()) return;
    if (const auto until = regrets_.extract(session); until && now < until.mapped())
      slack_ = std::min(slack_ + slack_ / 2, kMost);
  }

 private:
  static constexpr Duration kLeast = 2ms;
  static constexpr Duration kMost = 1s;
  static constexpr int kCommitsPerShrinking = 1024;

  Duration slack_ = kLeast;
  absl::flat_hash_map<SessionId, Instant> regrets_;
};

}  // namespace larch::server

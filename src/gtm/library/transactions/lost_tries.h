#pragma once

#include <set>
#include <utility>
#include <vector>

#include "base/time.h"
#include "client/reads/claims.h"

namespace larch::gtm {

// What a transaction has learnt from the tries that it has lost to conflicts, so that it comes to an end.
class LostTries {
 public:
  void on_loss(Instant now) {
    if (count_++ == 0) first_loss_ = now;
    timed_out_before_ = std::exchange(timed_out_, {});
  }
  void end_transaction() {
    count_ = 0;
    timed_out_.clear();
    timed_out_before_.clear();
  }
  bool are_any() const { return count_ > 0; }
  // A file would now shut out every other writer.
  bool is_last_try() const { return count_ >= kBeforeLastTry; }
  // Tries alone prove nothing in a crowd, and nor does time alone in an outage.
  bool is_hopeless(Instant now) const { return count_ >= kLeastTries && now - first_loss_ >= kPatience; }

  void widen(Claim& claim) const { client::widen_after_short_tries(claim, count_); }

  // A wait for a lock ends a turn. So from the last try on, a LOCK that has timed out before doesn't wait.
  void on_lock_timeout(const std::vector<Key>& names) {
    if (timed_out_.size() < kMostTimeouts) timed_out_.insert(names.front());
  }
  bool has_waited_for(const std::vector<Key>& names) {  // Once for each of the last try's timeouts.
    return is_last_try() && !timed_out_before_.extract(names.front()).empty();
  }

 private:
  static constexpr size_t kBeforeLastTry = 3;
  static constexpr size_t kLeastTries = 8;
  static constexpr Duration kPatience = 5min;
  static constexpr size_t kMostTimeouts = 4096;

  size_t count_ = 0;
  Instant first_loss_;
  std::multiset<Key> timed_out_;
  std::multiset<Key> timed_out_before_;
};

}  // namespace larch::gtm

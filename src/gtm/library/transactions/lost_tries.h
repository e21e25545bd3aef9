#pragma once

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "base/time.h"
#include "tree/operations.h"
#include "tree/spans.h"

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
  bool are_several() const { return count_ > 1; }
  // A file would now shut out every other writer.
  bool is_last_try() const { return count_ >= kBeforeLastTry; }
  // Tries alone prove nothing in a crowd, and nor does time alone in an outage.
  bool is_hopeless(Instant now) const { return count_ >= kLeastTries && now - first_loss_ >= kPatience; }

  // If every try was cut short, nobody knows all that the next needs. So it claims to write what they read,
  // and from the third on the whole of those globals.
  void widen(Claim& claim) const {
    std::vector<Span> spans = std::move(claim.writes);
    for (const Span& span : claim.reads) {
      spans.push_back(span);
      if (const Span global = global_at(span); are_several() && !global.empty()) spans.push_back(global);
    }
    claim.reads = claim.writes = coarsened(united(std::move(spans)), {kMaxClaimedSpans, 32 << 10});
  }
  static Span global_at(const Span& span) {  // In which it begins, if any.
    const size_t end = span.begin.find('\0');
    return end == std::string::npos ? Span{} : Span::subtree({span.begin.substr(0, end + 1)});
  }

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

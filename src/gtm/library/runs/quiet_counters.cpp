#include "gtm/library/runs/quiet_counters.h"

#include <algorithm>

namespace larch::gtm {
namespace {

constexpr size_t kMostCounters = 256;
constexpr size_t kLongestStreak = 1024;

bool follows(const Increment& increment, const std::string& before, const std::string& sum) try {
  return updated_value(increment, before) == sum;
} catch (const Error&) {
  return false;
}

}  // namespace

QuietCounters::Counter& QuietCounters::about(const Key& counter) {
  if (counters_.size() == kMostCounters && !counters_.contains(counter)) counters_.clear();
  return counters_[counter];
}

void QuietCounters::on_sum(const Increment& increment, const std::string& sum) {
  Counter& counter = about(increment.key);
  counter.streak = follows(increment, counter.last_sum, sum) ? counter.streak + 1 : 0;
  counter.last_sum = sum;
}

bool QuietCounters::take_if_quiet(const Key& counter, bool seems_quiet) {
  if (!seems_quiet && !counters_.contains(counter)) return false;
  Counter& known = about(counter);
  if (known.streak < known.needed && (!seems_quiet || known.needed > Counter().needed)) return false;
  known.last_try = try_;
  return true;
}

void QuietCounters::on_lost(const Key& culprit) {
  for (auto& [key, counter] : counters_) {
    if (counter.last_try != try_ || (!culprit.empty() && culprit != key)) continue;
    counter.streak = 0;
    counter.needed = std::min(2 * counter.needed, kLongestStreak);
  }
}

}  // namespace larch::gtm

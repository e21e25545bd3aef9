#include "server/leader/findings.h"

#include <algorithm>

#include "tree/reach.h"

namespace larch::server {
namespace {

// For one group, and a few milliseconds' worth. Its further conditions count as touched.
constexpr size_t kMostWritesSearched = 1 << 18;
constexpr size_t kLatestWrites = 32;

}  // namespace

const std::vector<state::Finding>& Findings::still_known(const Atomic& group) {
  const bool cordon_has_held = cordon_ && cordon_->last_write <= since_;
  const auto too_much = std::ranges::find(found_, state::Finding::too_much);
  size_t steps_left = kMostWritesSearched;
  for (size_t position = 0; position < found_.size(); ++position) {
    state::Finding& finding = found_[position];
    if (finding == state::Finding::unknown) continue;
    const Span span = span_of(group.conditions.at(position));
    if (cordon_has_held && cordon_->covers(span)) continue;
    if (history_.may_have_written(span, since_, steps_left)) finding = state::Finding::unknown;
  }
  // That finding rests on all that were read, so it goes with any of them, and they are counted afresh.
  if (too_much != found_.end() && std::ranges::find(found_, state::Finding::unknown) <= too_much)
    std::ranges::fill(found_, state::Finding::unknown);
  return found_;
}

bool Findings::is_busy(const Condition& condition) const {
  size_t steps_left = kLatestWrites;
  return history_.may_have_written(span_of(condition), since_, steps_left) && steps_left > 0;
}

}  // namespace larch::server

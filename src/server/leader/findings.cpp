#include "server/leader/findings.h"

#include "tree/reach.h"

namespace larch::server {
namespace {

// For one group, and a few milliseconds' worth. Its further conditions count as touched.
constexpr size_t kMostWritesSearched = 1 << 18;

}  // namespace

const std::vector<state::Finding>& Findings::still_known(const Atomic& group) {
  size_t steps_left = kMostWritesSearched;
  for (size_t position = 0; position < found_.size(); ++position) {
    state::Finding& finding = found_[position];
    if (finding != state::Finding::unknown &&
        history_.may_have_written(span_of(group.conditions.at(position)), since_, steps_left))
      finding = state::Finding::unknown;
  }
  return found_;
}

}  // namespace larch::server

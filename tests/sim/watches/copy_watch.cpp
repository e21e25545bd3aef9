#include "sim/watches/copy_watch.h"

#include "sim/describe.h"

namespace larch::sim {

void CopyWatch::after_event(const std::string& name, agent::Core& core) {
  const agent::Counters& counters = core.counters();
  const uint64_t changes =
      counters.news + counters.fills + counters.revalidations + counters.records_followed;
  if (std::exchange(changes_, changes) != changes) {
    Claim claim;
    claim.position = core.show_copy(claim.ranges);
    if (!claim.ranges.empty()) unproven_.push_back(std::move(claim));
  }
  for (; !unproven_.empty() && unproven_.front().position <= history_.places().committed();
       unproven_.pop_front())
    judge(name, unproven_.front());
}

void CopyWatch::judge(const std::string& name, const Claim& claim) const {
  timeline_.tally("copies held against the log");
  const Model& tree = history_.tree_at(history_.places().version_at(claim.position));
  for (const auto& range : claim.ranges) {
    auto node = tree.lower_bound(range->span().begin);
    const auto end = tree.lower_bound(range->span().end);
    size_t at = 0;
    while (node != end && at < range->size() && node->first == range->key(at) &&
           node->second == range->value(at)) {
      ++node;
      ++at;
    }
    if (node == end && at == range->size()) continue;
    const bool has_more = node == end || (at < range->size() && range->key(at) < node->first);
    timeline_.fail("the copy of {} is not the tree as of {}.{}: see {}", name, claim.position.term.value,
                   claim.position.input.value,
                   describe(Read{Get{{has_more ? std::string(range->key(at)) : node->first}}}));
  }
}

}  // namespace larch::sim

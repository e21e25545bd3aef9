#include "journals/recent_sets.h"

namespace larch::journals {
namespace {

constexpr Time kKept{5};  // A site writes its journals out each second, unless it is set otherwise.
constexpr size_t kBytesBetweenSweeps = 16 << 20;

}  // namespace

void RecentSets::add(const Update& update, Time time) {
  const Key& key = key_of(update);
  if (const auto* set = std::get_if<Set>(&update)) {
    nodes_[key] = {time, set->value};
    added_bytes_ += sizeof(Stored) + bytes_of(update);
  } else if (std::holds_alternative<Zkill>(update)) {
    nodes_.erase(key);
  } else {
    for (auto node = nodes_.lower_bound(key); node != nodes_.end() && key.contains(node->first);)
      node = nodes_.erase(node);
  }
}

void RecentSets::forget_older(Time now) {
  if (now - from_ < 2 * kKept || added_bytes_ < kBytesBetweenSweeps) return;
  added_bytes_ = 0;
  from_ = now - kKept;
  std::erase_if(nodes_, [&](const auto& node) { return node.second.time < from_; });
}

void RecentSets::copy(const Key& root, Values& into) const {
  for (auto node = nodes_.lower_bound(root); node != nodes_.end() && root.contains(node->first); ++node) {
    into[node->first] = node->second.value;
  }
}

}  // namespace larch::journals

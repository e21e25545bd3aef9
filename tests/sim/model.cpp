#include "sim/model.h"

#include <algorithm>

namespace larch::sim {
namespace {

Model subtree(const Model& tree, const Key& root) {
  const Span span = Span::subtree(root);
  return {tree.lower_bound(span.begin), tree.lower_bound(span.end)};
}

std::optional<std::string> value_of(const Model& tree, const Key& key) {
  const auto found = tree.find(key.bytes);
  return found == tree.end() ? std::nullopt : std::optional(found->second);
}

bool holds(const Model& tree, const Condition& condition) {
  switch (condition.test) {
    case Test::equals:
      return value_of(tree, condition.key) == condition.value;
    case Test::has_value:
    case Test::no_value:
      return tree.contains(condition.key.bytes) == (condition.test == Test::has_value);
    default:
      return subtree(tree, condition.key).empty() == (condition.test == Test::absent);
  }
}

Result update(Model& tree, const Update& change) {
  if (must_fail(change)) return {Status::limit};
  const Key& key = key_of(change);
  if (std::holds_alternative<Kill>(change)) {
    std::erase_if(tree, [&](const auto& node) { return node.first.starts_with(key.bytes); });
    return {};
  }
  const std::optional<std::string> value = updated_value(change, value_of(tree, key));
  if (value) {
    tree[key.bytes] = *value;
  } else {
    tree.erase(key.bytes);
  }
  return std::holds_alternative<Increment>(change) ? Result{.value = value} : Result{};
}

}  // namespace

bool must_fail(const Update& update) {
  const auto* extract = std::get_if<SetExtract>(&update);
  return extract != nullptr && extract->first > static_cast<int64_t>(kMaxValueBytes);
}

bool writes_tree(const Command& command) {
  return std::holds_alternative<Update>(command) || std::holds_alternative<Merge>(command) ||
         std::holds_alternative<Atomic>(command) || std::holds_alternative<Commit>(command);
}

Result apply(Model& tree, const Command& command) {
  if (const auto* change = std::get_if<Update>(&command)) return update(tree, *change);
  if (const auto* merge = std::get_if<Merge>(&command)) {
    for (const auto& [key, value] : subtree(tree, merge->source)) {
      tree[merge->destination.bytes + key.substr(merge->source.bytes.size())] = value;
    }
    return {};
  }
  const auto& group = std::get<Atomic>(command);
  if (!std::ranges::all_of(group.conditions, [&](const Condition& each) { return holds(tree, each); })) {
    return {Status::condition_failed};
  }
  if (std::ranges::any_of(group.updates, must_fail)) return {Status::limit};
  Result result;
  for (const Update& change : group.updates) {
    if (const auto sum = update(tree, change).value) result.nodes.add({key_of(change).bytes, true, *sum});
  }
  return result;
}

}  // namespace larch::sim

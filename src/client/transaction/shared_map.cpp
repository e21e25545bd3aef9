#include "client/transaction/shared_map.h"

#include <functional>
#include <tuple>

namespace larch::client {

const SharedMap::Entry* SharedMap::from(std::string_view position) const {
  const Entry* found = nullptr;
  for (const Node* node = root_.get(); node != nullptr;) {
    const bool fits = node->entry->key >= position;
    if (fits) found = node->entry.get();
    node = (fits ? node->left : node->right).get();
  }
  return found;
}

const SharedMap::Entry* SharedMap::through(std::string_view position) const {
  const Entry* found = nullptr;
  for (const Node* node = root_.get(); node != nullptr;) {
    const bool fits = node->entry->key <= position;
    if (fits) found = node->entry.get();
    node = (fits ? node->right : node->left).get();
  }
  return found;
}

const SharedMap::Entry* SharedMap::before(std::string_view position) const {
  const Entry* found = nullptr;
  for (const Node* node = root_.get(); node != nullptr;) {
    const bool fits = node->entry->key < position;
    if (fits) found = node->entry.get();
    node = (fits ? node->right : node->left).get();
  }
  return found;
}

void SharedMap::erase(std::string_view begin, std::string_view end) {
  if (const Entry* first = from(begin); first == nullptr || first->key >= end) return;
  auto [low, rest] = split(std::move(root_), begin);
  root_ = join(std::move(low), split(std::move(rest), end).second);
}

void SharedMap::replace(std::string_view begin, std::string_view end, Entry entry) {
  erase(begin, end);
  const size_t priority = std::hash<std::string>()(entry.key);
  insert(root_,
         counted(std::make_shared<Node>(Node{std::make_shared<const Entry>(std::move(entry)), priority})));
}

size_t SharedMap::size() const { return root_ ? root_->size : 0; }

size_t SharedMap::bytes() const { return root_ ? root_->bytes : 0; }

// It adds to the counts on its way down, which saves reading the siblings of its path.
void SharedMap::insert(Tree& tree, Tree leaf) {
  Tree* place = &tree;
  while (*place && (*place)->priority > leaf->priority) {
    Node& node = *(*place = unshared(std::move(*place)));
    ++node.size;
    node.bytes += leaf->bytes;
    place = leaf->entry->key < node.entry->key ? &node.left : &node.right;
  }
  std::tie(leaf->left, leaf->right) = split(std::move(*place), leaf->entry->key);
  *place = counted(std::move(leaf));
}

SharedMap::Tree SharedMap::counted(Tree node) {
  node->size = 1;
  node->bytes = node->entry->key.size() + node->entry->value.size();
  for (const Node* child : {node->left.get(), node->right.get()}) {
    if (child == nullptr) continue;
    node->size += child->size;
    node->bytes += child->bytes;
  }
  return node;
}

SharedMap::Tree SharedMap::unshared(Tree node) {
  return node.use_count() == 1 ? std::move(node) : std::make_shared<Node>(*node);
}

std::pair<SharedMap::Tree, SharedMap::Tree> SharedMap::split(Tree tree, std::string_view position) {
  if (!tree) return {};
  tree = unshared(std::move(tree));
  if (tree->entry->key < position) {
    auto [low, high] = split(std::move(tree->right), position);
    tree->right = std::move(low);
    return {counted(std::move(tree)), std::move(high)};
  }
  auto [low, high] = split(std::move(tree->left), position);
  tree->left = std::move(high);
  return {std::move(low), counted(std::move(tree))};
}

SharedMap::Tree SharedMap::join(Tree low, Tree high) {
  if (!low) return high;
  if (!high) return low;
  if (low->priority > high->priority) {
    low = unshared(std::move(low));
    low->right = join(std::move(low->right), std::move(high));
    return counted(std::move(low));
  }
  high = unshared(std::move(high));
  high->left = join(std::move(low), std::move(high->left));
  return counted(std::move(high));
}

}  // namespace larch::client

#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace larch::client {

// A sorted map of strings whose copies share their entries. A copy takes constant time, and every other call
// O(log n), beyond freeing what it removes. It is a treap, whose nodes are copied only while they are shared.
class SharedMap {
 public:
  struct Entry {
    std::string key;
    std::string value;
  };

  // Each gives null if there is none. The entry lasts until the map changes.
  const Entry* from(std::string_view position) const;     // The first at or after it.
  const Entry* through(std::string_view position) const;  // The last at or before it.
  const Entry* before(std::string_view position) const;

  void erase(std::string_view begin, std::string_view end);
  // Puts the entry, whose key is in that range, in place of all that are.
  void replace(std::string_view begin, std::string_view end, Entry entry);

  bool empty() const { return root_ == nullptr; }
  size_t size() const;
  size_t bytes() const;  // Of keys and values.

  template <class Visit>
  void for_each(const Visit& visit) const {
    for_each(root_.get(), visit);
  }

 private:
  struct Node;
  using Tree = std::shared_ptr<Node>;
  struct Node {
    std::shared_ptr<const Entry> entry;
    size_t priority = 0;
    size_t size = 0;
    size_t bytes = 0;
    Tree left;
    Tree right;
  };

  template <class Visit>
  static void for_each(const Node* node, const Visit& visit) {
    for (; node != nullptr; node = node->right.get()) {
      for_each(node->left.get(), visit);
      visit(*node->entry);
    }
  }
  static void insert(Tree& tree, Tree leaf);
  static Tree counted(Tree node);
  static Tree unshared(Tree node);
  static std::pair<Tree, Tree> split(Tree tree, std::string_view position);
  static Tree join(Tree low, Tree high);

  Tree root_;
};

}  // namespace larch::client

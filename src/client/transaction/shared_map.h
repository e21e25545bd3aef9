#pragma once

#include <memory>
#include <string_view>
#include <vector>

namespace larch::client {

// A sorted map of strings whose copies share their entries. A copy takes constant time, and every other call
// O(log n), beyond freeing what it removes. It is a B+ tree, whose nodes are copied only while they are
// shared.
class SharedMap {
 public:
  struct Entry {
    Entry(std::string_view its_key, std::string_view its_value);

    std::shared_ptr<char[]> bytes;  // NOLINT(modernize-avoid-c-arrays)
    std::string_view key;
    std::string_view value;
  };

  // Each gives null if there is none. The entry lasts until the map changes.
  const Entry* from(std::string_view position) const;     // The first at or after it.
  const Entry* through(std::string_view position) const;  // The last at or before it.
  const Entry* before(std::string_view position) const;

  void erase(std::string_view begin, std::string_view end);
  // Puts the entry, whose key is in that range, in place of all that are.
  void replace(std::string_view begin, std::string_view end, Entry entry);

  bool empty() const { return root_ == nullptr; }
  size_t size() const { return root_ ? root_->size : 0; }
  size_t bytes() const { return root_ ? root_->bytes : 0; }  // Of keys and values.

  template <class Visit>
  void for_each(const Visit& visit) const {
    if (root_) for_each(*root_, visit);
  }

 private:
  struct Node;
  using Tree = std::shared_ptr<Node>;
  // None is empty, but thin ones are not joined.
  struct Node {
    const Entry* from(std::string_view position) const;
    const Entry* last(std::string_view position, bool may_equal) const;
    size_t rank(std::string_view position, bool counts_equal) const;
    void insert(Entry&& entry);
    void erase(std::string_view begin, std::string_view end);
    void split_child(size_t place);
    void count();

    std::vector<Entry> entries;  // With children, only the least key that each but the first may hold.
    std::vector<Tree> children;
    size_t size = 0;
    size_t bytes = 0;
  };

  template <class Visit>
  static void for_each(const Node& node, const Visit& visit) {
    for (const Tree& child : node.children) for_each(*child, visit);
    if (!node.children.empty()) return;
    for (const Entry& entry : node.entries) visit(entry);
  }
  static Node& unshared(Tree& node);

  Tree root_;
};

}  // namespace larch::client

#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

namespace larch::gtm {

// Nodes in this process's memory, in the order of their keys, whose changes can be undone.
class PrivateNodes {
 public:
  // One allocation: the key and the value follow it. It lasts until it is changed.
  class Node {
   public:
    std::string_view key() const { return {text(), key_size_}; }
    std::string_view value() const { return {text() + key_size_, value_size_}; }

   private:
    friend class PrivateNodes;
    const char* text() const { return reinterpret_cast<const char*>(this + 1); }
    uint32_t key_size_ : 11;
    uint32_t value_size_ : 21;
  };

  explicit PrivateNodes(size_t max_bytes) : max_bytes_(max_bytes) {}
  ~PrivateNodes();
  PrivateNodes(const PrivateNodes&) = delete;
  PrivateNodes& operator=(const PrivateNodes&) = delete;

  // Each gives null if there is none. It is quickest next to the node of the last call.
  const Node* find(std::string_view key);
  const Node* first_from(std::string_view position);
  const Node* last_before(std::string_view position);
  const Node* after(const Node& node);

  // The key and the value must be within Larch's limits. Throws Error (`limit`) if the memory is used up.
  void set(std::string_view key, std::string_view value);
  bool has_room(std::string_view key, std::string_view value) const;
  void kill(std::string_view root);  // Every key that starts with it.
  void kill_descendants(std::string_view root);
  void zkill(std::string_view key);

  // From the first mark until keep(), each change is recorded, and what it replaced stays in memory.
  using Mark = size_t;
  Mark mark();
  void undo_to(Mark mark);
  void keep();

  bool empty() const { return tree_.empty(); }
  size_t bytes() const { return bytes_; }

 private:
  struct Slot {
    mutable Node* node;
  };
  // As memcmp's sign, but with no call: that was a third of a search.
  static int compare(std::string_view one, std::string_view other);
  struct ByKey {
    using is_transparent = void;
    static std::string_view key(std::string_view key) { return key; }
    static std::string_view key(const Slot& slot) { return slot.node->key(); }
    bool operator()(const auto& one, const auto& other) const { return compare(key(one), key(other)) < 0; }
  };
  using Tree = absl::btree_set<Slot, ByKey>;
  // They have the same key. Either may be null.
  struct Change {
    Node* before;
    Node* after;
  };

  bool seek(std::string_view position);  // To the first node at or after it. Says whether that is its own.
  const Node* here() const { return place_ != tree_.end() ? place_->node : nullptr; }
  void kill_from_here(std::string_view root);
  void record(Change change);
  void release(Node* node);
  void return_memory();

  const size_t max_bytes_;
  Tree tree_;
  Tree::iterator place_ = tree_.end();  // Always valid.
  std::vector<Change> changes_;
  bool is_recording_ = false;
  size_t bytes_ = 0;
  size_t peak_bytes_ = 0;  // Since memory was last given back to the system.
};

}  // namespace larch::gtm

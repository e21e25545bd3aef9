#include "support/memory_store.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace larch::state {

// Of an immutable treap. Priorities are hashes of the keys, so no random source is needed.
struct MemoryStore::Node {
  struct Item {
    std::string key;
    std::string value;
    uint64_t priority = 0;
  };
  std::shared_ptr<const Item> item;
  std::shared_ptr<const Node> left;
  std::shared_ptr<const Node> right;
};

namespace {

using Node = MemoryStore::Node;
using Item = Node::Item;
using Tree = std::shared_ptr<const Node>;

Tree make(std::shared_ptr<const Item> item, Tree left, Tree right) {
  return std::make_shared<const Node>(Node{std::move(item), std::move(left), std::move(right)});
}

// NOLINTBEGIN(misc-no-recursion): as deep as the treap, which is logarithmic.
Tree keys_before(const Tree& tree, std::string_view bound) {
  if (!tree) return nullptr;
  if (tree->item->key >= bound) return keys_before(tree->left, bound);
  return make(tree->item, tree->left, keys_before(tree->right, bound));
}

Tree keys_from(const Tree& tree, std::string_view bound) {
  if (!tree) return nullptr;
  if (tree->item->key < bound) return keys_from(tree->right, bound);
  return make(tree->item, keys_from(tree->left, bound), tree->right);
}

Tree join(const Tree& low, const Tree& high) {
  if (!low || !high) return low ? low : high;
  if (low->item->priority > high->item->priority) return make(low->item, low->left, join(low->right, high));
  return make(high->item, join(low, high->left), high->right);
}

Tree with(const Tree& tree, const std::shared_ptr<const Item>& item) {
  if (!tree || item->priority > tree->item->priority) {
    return make(item, keys_before(tree, item->key), keys_from(tree, item->key + '\0'));
  }
  if (item->key == tree->item->key) return make(item, tree->left, tree->right);
  if (item->key < tree->item->key) return make(tree->item, with(tree->left, item), tree->right);
  return make(tree->item, tree->left, with(tree->right, item));
}

Tree without(const Tree& tree, const Span& span) {
  if (!tree) return nullptr;
  if (tree->item->key < span.begin) return make(tree->item, tree->left, without(tree->right, span));
  if (tree->item->key >= span.end) return make(tree->item, without(tree->left, span), tree->right);
  return join(keys_before(tree->left, span.begin), keys_from(tree->right, span.end));
}
// NOLINTEND(misc-no-recursion)

// The last item before the position, and the first at or after it.
std::pair<const Item*, const Item*> around(const Tree& tree, std::string_view position) {
  std::pair<const Item*, const Item*> found;
  for (const Node* node = tree.get(); node != nullptr;) {
    const bool before = node->item->key < position;
    (before ? found.first : found.second) = node->item.get();
    node = (before ? node->right : node->left).get();
  }
  return found;
}

class TreeCursor final : public Cursor {
 public:
  TreeCursor(Tree tree, Span span) : tree_(std::move(tree)), span_(std::move(span)) {}

  bool seek(std::string_view position) override {
    return arrive(around(tree_, std::max<std::string_view>(position, span_.begin)).second);
  }
  bool seek_before(std::string_view position) override {
    return arrive(around(tree_, std::min<std::string_view>(position, span_.end)).first);
  }
  bool next() override { return seek(item_->key + '\0'); }
  bool previous() override { return seek_before(item_->key); }
  std::string_view key() const override { return item_->key; }
  std::string_view value() const override { return item_->value; }

 private:
  bool arrive(const Item* item) {
    item_ = item != nullptr && span_.contains(item->key) ? item : nullptr;
    return item_ != nullptr;
  }

  Tree tree_;
  Span span_;
  const Item* item_ = nullptr;
};

class TreeReader final : public Reader {
 public:
  explicit TreeReader(Tree tree) : tree_(std::move(tree)) {}

  std::optional<std::string> get(std::string_view key) override {
    const Item* item = around(tree_, key).second;
    if (item == nullptr || item->key != key) return std::nullopt;
    return item->value;
  }
  std::unique_ptr<Cursor> cursor(Span span) override {
    return std::make_unique<TreeCursor>(tree_, std::move(span));
  }

 private:
  Tree tree_;
};

}  // namespace

MemoryStore::MemoryStore(const MemoryStore& other) { *this = other; }

MemoryStore& MemoryStore::operator=(const MemoryStore& other) {
  if (this == &other) return *this;
  const std::scoped_lock lock(mutex_, other.mutex_);
  latest_ = other.latest_;
  durable_ = other.durable_;
  return *this;
}

std::optional<std::string> MemoryStore::get(std::string_view key) { return TreeReader(root()).get(key); }

std::unique_ptr<Cursor> MemoryStore::cursor(Span span) { return TreeReader(root()).cursor(std::move(span)); }

void MemoryStore::write(const Changes& changes) {
  Tree tree = root();
  for (const Span& span : changes.cleared) tree = without(tree, span);
  for (const auto& [key, value] : changes.nodes) {
    if (value) {
      tree = with(tree, std::make_shared<const Item>(Item{key, *value, XXH3_64bits(key.data(), key.size())}));
    } else {
      tree = without(tree, {key, key + '\0'});
    }
  }
  const std::lock_guard lock(mutex_);
  latest_ = {std::move(tree), changes.bookmark};
}

Bookmark MemoryStore::bookmark() {
  const std::lock_guard lock(mutex_);
  return latest_.bookmark;
}

Index MemoryStore::durable_index() {
  const std::lock_guard lock(mutex_);
  return durable_.bookmark.index;
}

void MemoryStore::start_flush() {
  const std::lock_guard lock(mutex_);
  durable_ = latest_;
}

std::shared_ptr<Reader> MemoryStore::pin(Grip /*grip*/) { return std::make_shared<TreeReader>(root()); }

void MemoryStore::crash() {
  const std::lock_guard lock(mutex_);
  latest_ = durable_;
}

Tree MemoryStore::root() const {
  const std::lock_guard lock(mutex_);
  return latest_.root;
}

}  // namespace larch::state

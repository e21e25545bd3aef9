#include "storage/memtable/entry_tree.h"

#include <endian.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <memory>
#include <thread>

#include "base/check.h"
#include "base/prefetch.h"

namespace larch::storage {
namespace {

constexpr size_t kSlots = 32;
constexpr size_t kEntriesFetchedAhead = 4;

// A field that readers may load while it is stored to. Its order is what lets them check a version after it.
template <class T>
class Shared {
 public:
  T get() const { return value_.load(std::memory_order_acquire); }
  void set(T value) { value_.store(value, std::memory_order_release); }

 private:
  std::atomic<T> value_{};
};

// Heads are in the order of their keys, but different keys may have the same one.
using Head = std::pair<uint64_t, uint64_t>;

Head head_of(std::string_view key, size_t skipped) {
  std::array<uint64_t, 2> words{};
  if (skipped < key.size()) std::memcpy(&words, &key[skipped], std::min(key.size() - skipped, sizeof words));
  return {be64toh(words[0]), be64toh(words[1])};
}

size_t common_prefix(const char* low, const char* high) {
  if (low == nullptr || high == nullptr) return 0;
  const std::string_view left = VersionedKey::of_entry(low).bytes;
  return std::ranges::mismatch(left, VersionedKey::of_entry(high).bytes).in1 - left.begin();
}

}  // namespace

VersionedKey VersionedKey::of(std::string_view internal) {
  VersionedKey key{internal.substr(0, internal.size() - sizeof(uint64_t))};
  std::memcpy(&key.tag, &internal[key.bytes.size()], sizeof key.tag);
  key.tag = le64toh(key.tag);
  return key;
}

VersionedKey VersionedKey::of_entry(const char* entry) {
  size_t size = 0;
  for (unsigned shift = 0;; shift += 7) {
    const auto byte = static_cast<uint8_t>(*entry++);
    size |= size_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return of({entry, size});
  }
}

// It covers the keys from `low` up to `high`, which are entries or, at the tree's ends, null. A leaf's `low`
// is its first entry, and its `high` the first of the next leaf.
struct alignas(kCacheLineBytes) EntryTree::Node {
  struct Slot {
    Shared<uint64_t> first_word;
    Shared<uint64_t> second_word;
    Shared<const char*> entry;

    Head head() const { return {first_word.get(), second_word.get()}; }
    void set(Head head, const char* held) {
      first_word.set(head.first);
      second_word.set(head.second);
      entry.set(held);
    }
  };

  // How many of the entries are before the cut.
  size_t rank(const Cut& cut) const {
    const auto end = slots.begin() + count.get();
    if (cut.after_all) return end - slots.begin();
    const Head wanted = head_of(cut.key.bytes, prefix.get());
    const auto is_before = [&](const Slot& slot) {
      if (const Head head = slot.head(); head != wanted) return head < wanted;
      const VersionedKey key = VersionedKey::of_entry(slot.entry.get());
      if (const int order = key.bytes.compare(cut.key.bytes); order != 0) return order < 0;
      return key.tag > cut.key.tag || (key.tag == cut.key.tag && cut.after_equal);
    };
    return std::partition_point(slots.begin(), end, is_before) - slots.begin();
  }

  void insert(size_t at, const char* entry) {
    LARCH_CHECK(at <= count.get() && !is_full());
    version.set(version.get() + 1);
    for (size_t slot = count.get(); slot > at; --slot) {
      slots[slot].set(slots[slot - 1].head(), slots[slot - 1].entry.get());
    }
    slots[at].set(head_of(VersionedKey::of_entry(entry).bytes, prefix.get()), entry);
    count.set(count.get() + 1);
    version.set(version.get() + 1);
  }

  // Takes the slots from `first` up to `last` of a node, which may be this one, and the bounds.
  void take(const Node& from, size_t first, size_t last, const char* new_low, const char* new_high) {
    const size_t new_prefix = common_prefix(new_low, new_high);
    const bool same_heads = new_prefix == from.prefix.get();
    version.set(version.get() + 1);
    for (size_t slot = first; !same_heads && slot < last; ++slot) prefetch(from.slots[slot].entry.get());
    for (size_t slot = first; slot < last; ++slot) {
      const char* entry = from.slots[slot].entry.get();
      slots[slot - first].set(
          same_heads ? from.slots[slot].head() : head_of(VersionedKey::of_entry(entry).bytes, new_prefix),
          entry);
    }
    count.set(last - first);
    prefix.set(new_prefix);
    low = new_low;
    high.set(new_high);
    version.set(version.get() + 1);
  }

  bool is_full() const { return count.get() == kSlots; }
  Node* child(size_t number) const;

  int level = 0;             // Leaves have 0.
  Shared<uint64_t> version;  // Odd during a change.
  Shared<size_t> count;
  Shared<size_t> prefix;      // The bytes that all its keys share, and that heads leave out.
  const char* low = nullptr;  // The writer's alone.
  Shared<const char*> high;
  std::array<Slot, kSlots> slots;
};

// Its entries are the bounds between its children.
struct EntryTree::Inner : Node {
  void adopt(size_t at, const Split& split) {
    for (size_t number = count.get(); number > at; --number) children[number + 1].set(children[number].get());
    children[at + 1].set(split.right);
    insert(at, split.separator);
  }

  std::array<Shared<Node*>, kSlots + 1> children;
};

EntryTree::Node* EntryTree::Node::child(size_t number) const {
  Node* node = static_cast<const Inner*>(this)->children[number].get();
  prefetch(node, sizeof(Node));
  return node;
}

template <class Kind>
Kind* EntryTree::make_node(int level) {
  size_t space = sizeof(Kind) + alignof(Kind);
  void* place = allocate_(space);
  auto* node = new (std::align(alignof(Kind), sizeof(Kind), place, space)) Kind();
  node->level = level;
  return node;
}

EntryTree::EntryTree(std::function<char*(size_t)> allocate) : allocate_(std::move(allocate)) {}

void EntryTree::insert(const char* entry) {
  if (root_ == nullptr) root_ = make_node<Node>(0);
  size_.store(size_ + 1, std::memory_order_relaxed);
  const Cut cut{VersionedKey::of_entry(entry), true};
  Node* node = root_;
  while (node->level > 0) node = node->child(node->rank(cut));
  if (node->is_full()) return insert_with_splits(cut, entry);
  node->insert(node->rank(cut), entry);
}

// Splits each full node on the way down, so that its parent always has room.
void EntryTree::insert_with_splits(const Cut& cut, const char* entry) {
  LARCH_CHECK(shape_version_ % 2 == 0);  // There is one writer.
  ++shape_version_;
  Node* node = root_;
  if (node->is_full()) {
    auto* above = make_node<Inner>(node->level + 1);
    above->children[0].set(node);
    root_ = node = above;
  }
  while (node->level > 0) {
    const size_t at = node->rank(cut);
    if (node->child(at)->is_full()) static_cast<Inner*>(node)->adopt(at, split(*node->child(at)));
    node = node->child(node->rank(cut));
  }
  node->insert(node->rank(cut), entry);
  ++shape_version_;
}

EntryTree::Split EntryTree::split(Node& node) {
  constexpr size_t kHalf = kSlots / 2;
  LARCH_CHECK(node.is_full());
  Split split{node.slots[kHalf].entry.get()};
  if (node.level == 0) {
    split.right = make_node<Node>(0);
  } else {
    auto* right = make_node<Inner>(node.level);
    for (size_t number = kHalf + 1; number <= kSlots; ++number) {
      right->children[number - kHalf - 1].set(static_cast<Inner&>(node).children[number].get());
    }
    split.right = right;
  }
  split.right->take(node, node.level == 0 ? kHalf : kHalf + 1, kSlots, split.separator, node.high.get());
  node.take(node, 0, kHalf, node.low, split.separator);
  return split;
}

// Whatever a reader sees in mid-change is an entry or a node of this tree, so it only risks a wrong turn.
EntryTree::Position EntryTree::find(const Cut& cut, bool before) const {
  for (;; std::this_thread::yield()) {
    const uint64_t shape = shape_version_;
    const Node* node = root_;
    if (node == nullptr) return {};
    while (node->level > 0) node = node->child(node->rank(cut));
    const uint64_t version = node->version.get();
    const size_t slot = node->rank(cut) - (before ? 1 : 0);
    Position found{before ? nullptr : node->high.get()};
    if (slot < node->count.get()) found = {node->slots[slot].entry.get(), node, version, slot};
    if ((shape | version) % 2 == 0 && version == node->version.get() && shape == shape_version_) return found;
  }
}

EntryTree::Position EntryTree::step(const Position& from, bool reverse) const {
  if (const Node* leaf = from.leaf) {
    const auto entry_after = [&](size_t steps) -> const char* {
      const size_t slot = reverse ? from.slot - steps : from.slot + steps;
      return slot < leaf->count.get() ? leaf->slots[slot].entry.get() : nullptr;
    };
    prefetch(entry_after(kEntriesFetchedAhead), 2 * kCacheLineBytes);
    const char* entry = entry_after(1);
    if (entry != nullptr && leaf->version.get() == from.version) {
      return {entry, leaf, from.version, reverse ? from.slot - 1 : from.slot + 1};
    }
  }
  return find({VersionedKey::of_entry(from.entry), !reverse}, reverse);
}

double EntryTree::share_before(const VersionedKey& key) const {
  double share = 0;
  double width = 1;
  for (const Node* node = root_; node != nullptr;) {
    const size_t rank = node->rank({key});
    width /= static_cast<double>(std::max<size_t>(node->count.get() + (node->level > 0 ? 1 : 0), 1));
    share += width * static_cast<double>(rank);
    node = node->level > 0 ? node->child(rank) : nullptr;
  }
  return share;
}

uint64_t EntryTree::estimate_between(const VersionedKey& from, const VersionedKey& to) const {
  return std::llround(std::max(share_before(to) - share_before(from), 0.0) * static_cast<double>(size_));
}

}  // namespace larch::storage

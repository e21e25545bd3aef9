#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string_view>

namespace larch::storage {

// A key as RocksDB orders them: by the user's bytes, and then the newest first.
struct VersionedKey {
  // From the user's bytes with the tag behind them.
  static VersionedKey of(std::string_view internal);
  // From a memtable's entry, which starts with the length of the above.
  static VersionedKey of_entry(const char* entry);

  std::string_view bytes;
  uint64_t tag = 0;
};

// A B+ tree of a memtable's entries. One thread inserts while any number read, and nothing is ever removed.
// A node holds 16 bytes of each key, so a search misses the processor's cache a few times, where one in a
// skip list misses at every step. Readers take no lock: they start again if what they read was changed.
class EntryTree {
  struct Node;
  struct Inner;

 public:
  // A place in the tree. Past either end it has no entry.
  struct Position {
    const char* entry = nullptr;
    // Where the entry was when its leaf had this version, if that is known.
    const Node* leaf = nullptr;
    uint64_t version = 0;
    size_t slot = 0;
  };

  // What `allocate` returns must last as long as the tree, and need not be aligned.
  explicit EntryTree(std::function<char*(size_t)> allocate);

  void insert(const char* entry);

  Position first_from(const VersionedKey& key) const { return find({key, false}, false); }
  Position last_up_to(const VersionedKey& key) const { return find({key, true}, true); }
  Position first() const { return first_from({"", UINT64_MAX}); }
  Position last() const { return find({{}, true, true}, true); }
  Position step(const Position& from, bool reverse) const;

  // Usually within a factor of two.
  uint64_t estimate_between(const VersionedKey& from, const VersionedKey& to) const;

 private:
  // A place between two entries.
  struct Cut {
    VersionedKey key;
    bool after_equal = false;
    bool after_all = false;
  };
  struct Split {
    const char* separator = nullptr;
    Node* right = nullptr;
  };

  template <class Kind>
  Kind* make_node(int level);
  Position find(const Cut& cut, bool before) const;
  double share_before(const VersionedKey& key) const;
  void insert_with_splits(const Cut& cut, const char* entry);
  Split split(Node& node);

  const std::function<char*(size_t)> allocate_;
  std::atomic<Node*> root_ = nullptr;
  std::atomic<uint64_t> shape_version_ = 0;  // Odd while nodes are split.
  alignas(64) std::atomic<uint64_t> size_ = 0;
};

}  // namespace larch::storage

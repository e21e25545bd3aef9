#include "storage/memtable/memtable.h"

#include <rocksdb/memtablerep.h>
#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#endif

#include <array>
#include <cstddef>

#include "storage/memtable/entry_tree.h"

namespace larch::storage {
namespace {

// RocksDB passes a new memtable to its users, and the turn to write from thread to thread, by atomics that
// ThreadSanitizer can't see. These tell it of those alone, so it still sees a race of a reader with a writer.
#ifdef __SANITIZE_THREAD__
void hand_on(const void* thing) { __tsan_release(const_cast<void*>(thing)); }
void take_over(const void* thing) { __tsan_acquire(const_cast<void*>(thing)); }
#else
void hand_on(const void* /*thing*/) {}
void take_over(const void* /*thing*/) {}
#endif

VersionedKey key_of(const rocksdb::Slice& internal) { return VersionedKey::of(internal.ToStringView()); }

// RocksDB expects an iterator to live in an arena whose header isn't public, so it may destroy one without
// freeing it. Each therefore owns its own room, and leaves that to its thread for the next.
class TreeIterator final : public rocksdb::MemTableRep::Iterator {
 public:
  static TreeIterator* make(const EntryTree& tree) {
    std::unique_ptr<Room> room = spare_ ? std::move(spare_) : std::make_unique<Room>();
    auto* iterator = ::new (room.get()) TreeIterator(tree);
    iterator->room_ = std::move(room);
    return iterator;
  }
  // For MemTableRep::Get, which never destroys its iterator. This one lasts until the thread's next.
  static TreeIterator* make_for_one_get(const EntryTree& tree) {
    thread_local Room room;
    return ::new (&room) TreeIterator(tree);
  }
  ~TreeIterator() override {
    if (room_) spare_ = std::move(room_);
  }
  static void* operator new(size_t) = delete;
  static void operator delete(void* /*room*/) {}

  bool Valid() const override { return at_.entry != nullptr; }
  const char* key() const override { return at_.entry; }
  void Next() override { at_ = tree_.step(at_, false); }
  void Prev() override { at_ = tree_.step(at_, true); }
  void Seek(const rocksdb::Slice& internal, const char* /*entry*/) override {
    at_ = tree_.first_from(key_of(internal));
  }
  void SeekForPrev(const rocksdb::Slice& internal, const char* /*entry*/) override {
    at_ = tree_.last_up_to(key_of(internal));
  }
  void SeekToFirst() override { at_ = tree_.first(); }
  void SeekToLast() override { at_ = tree_.last(); }

  using Room = std::array<void*, 8>;

 private:
  explicit TreeIterator(const EntryTree& tree) : tree_(tree) {}

  static inline thread_local std::unique_ptr<Room> spare_;
  const EntryTree& tree_;
  EntryTree::Position at_;
  std::unique_ptr<Room> room_;
};
static_assert(sizeof(TreeIterator) <= sizeof(TreeIterator::Room));

class Memtable final : public rocksdb::MemTableRep {
 public:
  explicit Memtable(rocksdb::Allocator* allocator)
      : MemTableRep(allocator), tree_([this](size_t bytes) {
          char* memory = nullptr;
          Allocate(bytes, &memory);
          return memory;
        }) {
    hand_on(&tree_);
  }

  void Insert(rocksdb::KeyHandle entry) override {
    take_over(&tree_);
    take_over(this);
    tree_.insert(static_cast<const char*>(entry));
    hand_on(this);
  }
  bool Contains(const char* entry) const override {
    const VersionedKey key = VersionedKey::of_entry(entry);
    const char* found = tree().first_from(key).entry;
    return found != nullptr && found == tree().last_up_to(key).entry;
  }
  uint64_t ApproximateNumEntries(const rocksdb::Slice& from, const rocksdb::Slice& to) override {
    return tree().estimate_between(key_of(from), key_of(to));
  }
  size_t ApproximateMemoryUsage() override { return 0; }  // The allocator counts it all.
  Iterator* GetIterator(rocksdb::Arena* /*arena*/) override { return TreeIterator::make(tree()); }
  Iterator* GetDynamicPrefixIterator(rocksdb::Arena* arena) override {
    return arena == nullptr ? TreeIterator::make_for_one_get(tree()) : TreeIterator::make(tree());
  }

 private:
  const EntryTree& tree() const {
    take_over(&tree_);
    return tree_;
  }

  EntryTree tree_;
};

class Memtables final : public rocksdb::MemTableRepFactory {
 public:
  using MemTableRepFactory::CreateMemTableRep;
  rocksdb::MemTableRep* CreateMemTableRep(const rocksdb::MemTableRep::KeyComparator& /*order*/,
                                          rocksdb::Allocator* allocator,
                                          const rocksdb::SliceTransform* /*prefixes*/,
                                          rocksdb::Logger* /*logger*/) override {
    return new Memtable(allocator);
  }
  const char* Name() const override { return "LarchEntryTrees"; }
};

}  // namespace

std::shared_ptr<rocksdb::MemTableRepFactory> entry_tree_memtables() { return std::make_shared<Memtables>(); }

}  // namespace larch::storage

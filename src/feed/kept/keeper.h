#pragma once

#include "base/threads/workers.h"
#include "feed/kept/files.h"
#include "feed/kept/shelf.h"
#include "storage/rocks/companion.h"

namespace larch::feed {

// Writes a server's changes to its files, on a thread of its own. It drops none, since every server would
// drop the same. It waits out a full disk, and any other failure of the disk stops the process.
//
// A huge merge may take minutes to list. Meanwhile a second thread shelves what follows, with the nodes of
// any smaller merges.
class Keeper final : public storage::Companion {
 public:
  static constexpr Duration kLongest = 30h;  // As for the kept log.
  static constexpr uint64_t kMostWaitingBytes = 256 << 20;

  // `room` says how many bytes the files may take, given how many they do.
  Keeper(storage::Path folder, std::function<uint64_t(uint64_t)> room);
  ~Keeper() override { close(); }
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;

  // The applying thread's call, before the store gets those entries. It waits while too much is unwritten.
  void add(Batch&& batch);
  uint64_t added() const override { return added_; }
  uint64_t kept() const override { return kept_; }
  void sync() override;
  // Makes durable what has been added, however long that takes.
  void settle();
  // The same, but a full disk stops the process.
  void close();

  // The bytes that the applier may still add before it must wait. None if that is far off, and few large
  // merges pin the store.
  std::optional<uint64_t> room_left() const;
  uint64_t merges_added() const { return merges_added_; }
  uint64_t merges_listed() const { return merges_listed_; }
  const Files& files() const { return files_; }

 private:
  struct Parcel {
    Batch batch;          // If it goes on with the last one's entries, `first` is beyond `last`.
    Shelf::Slot shelved;  // In place of the batch's pieces.
    size_t memory = 0;
    bool is_huge = false;
    // What is whole once it is written.
    uint64_t batches = 0;
    uint64_t merges = 0;
  };

  void sort(std::vector<Batch>& batches);
  bool should_shelve();
  bool has_room_to_shelve(uint64_t bytes) const;
  void gather(const Batch& batch);
  void shelve_gathered();
  void keep(std::vector<Parcel>& parcels);
  void keep(const Batch& batch);
  void persist(const std::function<void()>& work);
  void trim();

  Files files_;
  const std::function<uint64_t(uint64_t)> room_;
  std::atomic<bool> is_closing_ = false;
  std::atomic<uint64_t> added_ = 0;  // Batches.
  std::atomic<uint64_t> kept_ = 0;
  std::atomic<uint64_t> merges_added_ = 0;
  std::atomic<uint64_t> merges_listed_ = 0;
  std::atomic<uint64_t> last_room_ = 0;  // What `room_` said, once it has been asked.
  // Of what is still to be written.
  std::atomic<uint64_t> waiting_bytes_ = 0;  // In memory.
  std::atomic<uint64_t> shelved_bytes_ = 0;
  std::atomic<uint64_t> pins_ = 0;
  std::atomic<uint64_t> huge_parcels_ = 0;
  // The writer's.
  Index next_;
  Instant next_trim_;
  Workers<Parcel> writer_;
  // The sorter's.
  Shelf shelf_;
  std::optional<Parcel> gathered_;
  uint64_t most_shelved_ = 0;
  Workers<Batch> sorter_;
};

}  // namespace larch::feed

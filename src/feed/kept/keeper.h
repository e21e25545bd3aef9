#pragma once

#include "base/threads/workers.h"
#include "feed/kept/files.h"
#include "storage/rocks/store_options.h"

namespace larch::feed {

// Writes a server's changes to its files, on a thread of its own. It drops none, since every server would
// drop the same. It waits out a full disk, and any other failure of the disk stops the process.
class Keeper {
 public:
  static constexpr Duration kLongest = 30h;  // As for the kept log.
  static constexpr uint64_t kMostWaitingBytes = 256 << 20;

  // `room` says how many bytes the files may take, given how many they do.
  Keeper(storage::Path folder, std::function<uint64_t(uint64_t)> room);
  ~Keeper() { close(); }
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;

  // The applying thread's call, before the store gets those entries. It waits while too much is unwritten.
  void add(Batch&& batch);
  // Makes durable what has been added, however long that takes. A restart makes the changes again only from
  // the store's last flush, so this comes before each.
  void settle(const storage::RoomLeft& room_in_store = {});
  // The same, but a full disk stops the process.
  void close();

  // The bytes that the applier may still write before it must wait, for this or for a flush. None if that is
  // far off.
  std::optional<uint64_t> room_left() const;
  uint64_t merges_added() const { return merges_added_; }
  uint64_t merges_listed() const { return merges_listed_; }
  const Files& files() const { return files_; }

 private:
  uint64_t waiting_bytes() const;
  void keep(std::vector<Batch>& batches);
  void keep(const Batch& batch);
  void persist(const std::function<void()>& work);
  void trim();

  Files files_;
  const std::function<uint64_t(uint64_t)> room_;
  std::atomic<bool> is_closing_ = false;
  std::atomic<uint64_t> room_in_store_ = UINT64_MAX;  // While a flush waits for this.
  std::atomic<uint64_t> added_bytes_ = 0;
  std::atomic<uint64_t> kept_bytes_ = 0;
  std::atomic<uint64_t> merges_added_ = 0;
  std::atomic<uint64_t> merges_listed_ = 0;
  // The writer's.
  Index next_;
  Instant next_trim_;
  Workers<Batch> writer_;
};

}  // namespace larch::feed

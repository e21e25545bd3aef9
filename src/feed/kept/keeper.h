#pragma once

#include "base/threads/workers.h"
#include "feed/kept/files.h"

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
  void settle(const std::function<bool()>& is_urgent = [] { return false; });
  // The same, but a full disk stops the process.
  void close();

  // Whether the applier will soon have to wait, for this or for a flush.
  bool is_pressed() const { return delays_urgent_flush_ || waiting_bytes() > kMostWaitingBytes / 4; }
  size_t unlisted_merges() const { return unlisted_merges_; }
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
  std::atomic<bool> delays_urgent_flush_ = false;
  std::atomic<uint64_t> added_bytes_ = 0;
  std::atomic<uint64_t> kept_bytes_ = 0;
  std::atomic<size_t> unlisted_merges_ = 0;
  // The writer's.
  Index next_;
  Instant next_trim_;
  Workers<Batch> writer_;
};

}  // namespace larch::feed

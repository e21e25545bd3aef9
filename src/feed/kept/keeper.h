#pragma once

#include "base/threads/workers.h"
#include "feed/kept/files.h"

namespace larch::feed {

// Writes a server's changes to its files, on a thread of its own. The applier never waits for it: if the disk
// fails, or it falls far behind, this server has a gap, and readers turn to another.
class Keeper {
 public:
  static constexpr Duration kLongest = 30h;  // As for the kept log.

  // `room` says how many bytes the files may take, given how many they do.
  Keeper(storage::Path folder, std::function<uint64_t(uint64_t)> room);
  ~Keeper();
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;

  // The applying thread's call, before the store gets those entries.
  void add(Batch&& batch);
  // Makes durable what has been added, but gives up after seconds, or once it is urgent. A restart makes the
  // changes again only from the store's last flush, so this comes before each.
  bool settle(const std::function<bool()>& is_urgent = [] { return false; });
  const Files& files() const { return files_; }

 private:
  void keep(std::vector<Batch>& batches);
  void or_leave_gap(const std::function<void()>& work);
  void trim();

  Files files_;
  const std::function<uint64_t(uint64_t)> room_;
  std::atomic<bool> is_closing_ = false;
  std::atomic<uint64_t> added_bytes_ = 0;
  std::atomic<uint64_t> kept_bytes_ = 0;
  bool is_dropping_ = false;  // The applying thread's.
  // The writer's.
  Index next_;
  Instant next_trim_;
  Instant next_try_;
  Workers<Batch> writer_;
};

}  // namespace larch::feed
